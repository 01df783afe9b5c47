# Health called a healthy standby not reporting

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** That showed for 1 s in every 5.

**Cause:** A gateway without devices reports every 5 s, and the page allowed 4 s.

**Fix:** It allows such a gateway 8 s.

**Test:** `TestDashboardWaitsLongerForTheReportOfAStandby`.

**Cost:** A dead standby shows 4 s later.
