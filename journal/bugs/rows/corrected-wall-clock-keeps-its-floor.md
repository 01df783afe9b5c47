# A corrected wall clock kept its as-of floor

**Found by:** the seeded simulation (seed 24 of the held flags).

**Symptom:** After a recovery, a device sent right timestamps to history only, for 45 s.

**Cause:** The floor was the wall clock at the first mapping, 45 s ahead. The clock had since been set right, but the floor still counted, because cluster time lagged that clock by 5 s.

**Fix:** The floor follows the wall clock's steps back.

**Tests:** `TestWallClockThatStepsBackLowersItsAsOfFloor`, and that seed.

**Cost:** None known. While two wall clocks stay ahead, a restore looks like a setback, and values stay stale.
