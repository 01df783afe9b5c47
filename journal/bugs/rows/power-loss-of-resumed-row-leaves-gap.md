# A power loss of a row that a lane had resumed with left a false gap

**Found by.** The simulation, with power losses in a crash loop.

**Symptom.** History had a `lost` gap between two consecutive samples.

**Cause.** Resumed samples had no position, so their row counted as missing although history had all of it.

**Fix.** The frame that resumes a lane covers the last skipped row, if it has all of that row's samples.

**Tests.** `TestPowerLossOfARowThatALaneResumedWithLeavesNoGap`.
