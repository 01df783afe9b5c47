# A rise between two lasting error values counted as an `increase`

**Found by.** Seeds 7 and 19 of `TestSequencesOfZerosAndSimilarErrorValuesAddNoIncrease`. It was a known issue.

**Symptom.** A meter reported 2^31 for over an hour, and then 2^32 - 1. The window, read alone, had an increase of 2 billion with a bound of 1.

**Cause.** A rise by less than a doubling went into the bound only if the read saw both the jump before it and the fall after it. The same mistake counted a rise between two error
values below the total, the return from one above half of the total, a rise to one below twice the total, and a meter that was replaced by one with a higher total.

**Fix.** A level that an irregular step has reached is unconfirmed until the counter counts, and [rises from it](../../../docs/format/history.md#increases) go into the bound without any later sample.
A read in which a counter leaves a rest at once is repeated with a search for how it got there, as one that leaves 0 already was.

**Wrong guesses.** Any rise by more than the former total is no error: a small counter that has doubled across a gap does that. Nor does a return confirm a total, which can be an error value itself.

**Its own bug.** An independent, model-made test of the fix reset an idle meter, which then counted 200 times as fast, and got 12,000 ± 12,000 for 7 hours
(`history-steady-counting-after-reset-stays-in-bound`). Each rise was compared only with the rate before the reset. A second rise at a similar rate now counts;
see `TestSteadyCountingAfterAResetIsExactHoweverSlowItWasBefore`.

**Tests.** `TestRisesBetweenLastingErrorValuesAreNoIncrease` and `TestCountersThatRestBetweenTheirStepsKeepExactIncreases`. The first passed 200 seeds of each sequence, and the earlier tests 400.

**Cost.** Reads of counters of rare events can take twice as long. A counter that updates rarely has its first step after a reset's jump in the bound too.
