# Costs showed a calm mean 25 s into a storm

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** The ranking was that of 5 mostly calm minutes.

**Cause:** Only degraded lanes caused a notice, and an ample link has none.

**Fix:** The page compares the span's first and last 20 s. From a ratio of 1.5 it ranks the last, and says so.

**Test:** `TestDashboardRanksTheCostsOfAStormThatHasJustBegun`.

**Cost:** Two more requests, for 40 s of data.
