# Fresh turbines lost their colour between two replies

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** With "Colour by" power on a slow link, up to 26 of 100 looked parked for a moment.

**Cause:** Their values turned stale in the page before its next request, and a tile without a colour resembled the low end
of the scale.

**Fix:** The request precedes the first deadline, a turbine without a stale channel keeps its colour, and a tile without one
is outlined.

**Test:** `TestDashboardKeepsTheColourOfAFreshTurbineBetweenReplies`.

**Cost:** On a slow link, up to one request in 150 ms, as the table makes.
