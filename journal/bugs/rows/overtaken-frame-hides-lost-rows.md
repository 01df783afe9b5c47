# Lost rows after an overtaken live frame lie in no gap

**Found by.** The black-box audit on real processes (seed 7102).

**Symptom.** A device was killed during a fade and its spool overflowed. The `lost` gap began 250 ms after the last
sample, so two destroyed readings were in no gap.

**Cause.** A live frame that is decimated or follows a skip was ignored by the missing rows if a frame with later rows
had arrived before it. Its samples then ended the lost range as if they were of later rows. The audit keeps no frames,
so this cause is inferred from its history and alarm journal; the test gives the same symptom.

**Fix.** Such a frame divides the missing range if it has all samples of its rows, and otherwise marks it as one that
holds samples.

**Tests.** `TestLostRowsFollowTheSamplesOfAnOvertakenFrame`.

**Cost and limits.** None.
