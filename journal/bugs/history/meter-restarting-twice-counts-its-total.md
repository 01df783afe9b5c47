# A meter that restarted twice had its total as an `increase`

**Found by.** An independent, model-made test of the fixes to history.

**Symptom.** A meter at 50,700 reported 0, 10, 20, 0, 10, 20, 30, 40 and its total again. The hour had 51,310 ± 0 instead of 600.

**Cause.** A read kept only the total before the last reset, 20.

**Fix.** It keeps up to 16 totals, and drops one when a later reset starts at least as high. A jump across any of them is in the bound.
Keeping only the highest would miss the fault of a meter that had once been reset in earnest. Only reads change.

**The same mistake elsewhere.** After a count from 0 that can hide a jump, an error value was taken for the total. The sequence now starts at the
step after that count (`getFirstIrregularStep`). Of simulated faults of restarts, zeros, error values and bad samples within an hour,
100 of 1,200 gave a wrong increase before these fixes, 22 without this one, and 0 of 5,000 with it.

**Test.** `TestTotalOfAMeterThatHasRestartedSeveralTimesIsNoIncrease`.
