# Backfill promised completion while the backlog grew

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** At the start of a storm it read "Complete in ≈ 1.0 s" or "Down 2%". A reload reset "Growing since".

**Cause:** The gateway's forecast extrapolates two minutes, and the page preferred it to the count.

**Fix:** The forecast and the decrease appear only while the count falls. "Growing" has no start, which the page cannot know.

**Test:** `TestDashboardPromisesNoCompletionWhileTheBacklogGrows`.

**Cost:** After a page load the forecast appears with the second report.
