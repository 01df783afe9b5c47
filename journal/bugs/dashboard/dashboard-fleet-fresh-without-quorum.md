# Fleet stayed fresh for 4 s without a quorum

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** Every row then gave another site's reason, and a card read "0 of 0" turbines.

**Cause:** An answer counted for 4 s. If no site answers, the twin returns the error of one, which the page gave to all.

**Fix:** An answer counts for 1.8 s; see [the decision](../../decisions/dashboard-site-state.md). Rows give a general reason,
and the banner has the twin's error.

**Test:** `TestDashboardShowsAFleetWithoutAQuorumAsUnavailableWithinTwoSeconds`.

**Cost:** A site that takes over 0.7 s, as in an election, reads unavailable for a moment. While one does, the page asks
every 0.75 s.
