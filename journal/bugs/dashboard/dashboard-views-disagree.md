# Fleet, Farm and Health disagreed

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** Fleet was green with a dead twin or a power of NaN, and Health with a budget that was about to end. A cut link
stayed "active" for 15 s. Farm and the Journal counted active alarms differently.

**Cause:** Each view derived its own state, from its own subset of the evidence.

**Fix:** `site_condition.js` and `alarm_state.js` derive it for all. The overview counts devices with bad quality, and the
header names missing twins.

**Test:** `TestDashboardViewsAgreeThatSomethingIsWrong`, `TestDashboardCountsActiveAlarmsAlikeInEveryView`.

**Cost:** One field in the API. A view of all sites reads one status for each twin every 2 s.
