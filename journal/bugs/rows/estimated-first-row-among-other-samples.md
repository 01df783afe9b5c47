# A damaged first row with an estimated time was in no gap

**Found by:** the seeded simulation (seed 47 of the operators, after a change of timing).

**Symptom:** The row's time lay between two regular samples of an earlier start, without a gap.

**Cause:** An estimated loss without a sample of its run on both sides made a gap only at an unusual distance, since it can be wide.

**Fix:** One of at most a second always makes a gap. Archiving it is part of the capability `rough-losses`.

**Test:** `TestDamagedFirstRowWithAnEstimatedTimeIsInALostGap`.

**Cost:** None. A longer one keeps the former rule.
