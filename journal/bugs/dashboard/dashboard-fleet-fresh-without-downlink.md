# Fleet showed a site without a downlink as fresh

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** It read "Fresh", with backfill "Complete" and an old rate.

**Cause:** Fleet looked at the reports' age only if every turbine was stale, and one-way frames keep `high` fresh.

**Fix:** The age decides first, and overdue totals count nowhere.

**Test:** `TestDashboardShowsASiteWithoutADownlinkAsDown`.

**Cost:** None.
