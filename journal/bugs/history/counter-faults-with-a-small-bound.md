# Five faults of a meter gave a wrong `increase` with a small bound

**Found by.** Model-made tests of earlier fixes to counters. The last was found by looking for the same mistake elsewhere.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An error value counted while it was the newest sample. | Only a later sample put a jump into the bound. | The end of the samples does too. | `TestErrorValueInTheNewestSampleIsNoIncrease` |
| A rise from 2147483648 to 4294967295 counted. | Any rise made the read forget the jump before it. | A fall that takes the jump back puts both into the bound, if the rise is less than a doubling and lasts at most an hour. | `TestRiseBetweenTwoSimilarErrorValuesIsNoIncrease`, `TestRiseBetweenErrorValuesThatLastForHoursIsNoIncrease` |
| A return within an expired rollup of 0.5.0 counted, after a fall between two. | Its first and last values also fit a steady rise after a reset. | The variance tells them apart: two levels give the greatest that the mean allows, and a steady rise a third of it. | `TestFallBetweenExpiredUndividedRollupsAndItsReturnAreNoIncrease`, `TestJumpWithinAnExpiredUndividedRollupAndItsFallAreNoIncrease` |
| The total counted after over 32 days of zeros. | The search for it ended there. | It goes on to a year, and then to all statistics. | `TestTotalOfAMeterAfterOver32DaysOfZerosIsNoIncrease` |
| The total counted after the meter had counted from 0 during its fault. | The rise made the read forget the fall. | A jump to at least the value before the last reset is in the bound. | `TestTotalOfAMeterThatHasCountedFromZeroInItsFaultIsNoIncrease` |

**Rejected.** Leaving no increase in the second and the last case, and taking every doubling within a rollup for a jump. A counter that resets every
few minutes gives the same samples.

**Cost.** Only reads change. A counter's first count from 0 is in the bound until the next one. A read in which a counter leaves over 32 days
of zeros visits that stream's older rollups. [The decision](../../decisions/counter-steps.md#what-remains) lists what no rule can tell.
