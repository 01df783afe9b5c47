# Rows that were lost across a clock step split the samples of other runs

**Found by:** the seeded simulation (seed 602662, in a few timings).

**Symptom:** An uncertain `lost` gap lay between every two samples of the hour that the step spanned.

**Cause:** The device knew only the times of the neighbouring rows, and shore took every time between them for equally likely.

**Fix:** Lost rows split regular samples only within a second per row of either neighbour. Between those parts, only an unusual distance is a gap. Relaxing the whole range had been rejected, because it hides rows after a small step. Archiving this is part of the capability `rough-losses`.

**Tests:** `TestDamagedRowsAcrossAClockStepSplitNoSamplesOfAnEarlierRun`.

**Cost:** A lost row whose unknown time is far from both neighbours has its gap only at its position, like any such outlier.
