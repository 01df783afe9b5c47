# A page that was opened during an outage understated its age

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** 45 s into a loss of quorum it read "No data for 3.1 s" and "No power channel", with a slow clock and a start
that advanced.

**Cause:** The page counted from its own first request, and took the last log entry for the present.

**Fix:** `SiteStatus.entry_age` gives the age of that entry. Without it, as from a twin that has restarted alone, the page
shows no age and no clock. A first version used the field of a ready replica too: after a pause it was 4 s too high, and the
clock stood still.

**Test:** `TestDashboardKnowsTheAgeOfAnOutageThatItHasNotSeenBegin`.

**Cost:** One field in the API.
