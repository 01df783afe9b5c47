# A counter that is reset every 15 minutes had no `increase`

**Found by.** An independent, model-made test of the fixes to history.

**Symptom.** An exact counter that rises by 10 a minute, and is 0 at each quarter hour, had no increase in any window of 15 or 60 minutes.
0.5.0 gave 560 ± 0 an hour.

**Cause.** A rise from 10 to 90 within one summary can hide a jump, and so can one from 50 to 140. `undoesStep` let the first take back the
second, because it excluded a possibly steady rise only next to a visible step.

**Fix.** A rise that can be steady forms an excursion only with a hidden step that cannot (`canPairWith`). Only reads change.

**Test.** `TestSteadyCounterThatResetsEveryFewMinutesHasItsIncrease`, with five periods, and even and uneven rates.
