# After a handover, an account with one site got an empty page

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** The URL still named the previous user's site.

**Cause:** The selection outlives a sign-out.

**Fix:** It is cleared if the tab's user has changed and lacks that site. A user's own link to such a site still gives an
error.

**Test:** `TestDashboardLeavesThePreviousUsersSiteAtAHandover`.

**Cost:** None.
