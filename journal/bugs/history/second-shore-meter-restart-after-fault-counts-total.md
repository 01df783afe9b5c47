# A meter that restarted after its fault added its error value or its lifetime total

**Found by.** An independent, model-made test of the fixes to history, with simulated data. The reproduction is
`second-shore-meter-restart-after-fault-counts-total`.

**Symptom.** A meter at 5,000,000 kWh reported 4294967295, then 0, and then its total. A window had 4294967395 ± 0, or
5001000 ± 0 after a longer fault.

**Cause.** A read kept only the last reset or jump, so the fall to 0 replaced the total with the error value.

**Fix.** A read keeps the falls and jumps between which the counter has not risen, and a step can take back any of them.
A jump that a rest or a fall follows is in the bound, also from 0. So is a jump in a read that has seen no counting
before it, since that read can start within a fault.

**Rejected.** Keeping only the first total misses the return after a dip or a replaced meter. Keeping the steps while the
counter rises would remove the increases of a counter that is reset every few samples.

**Still open.** A rise to at most twice the value is taken for counting, also if it ends at an error value, as from
2147483648 to 4294967295. `TestRiseBetweenTwoSimilarErrorValuesIsNoIncrease` is an expected failure. The random test's
first draft met this with 2147483647 and 4294967295 under a bound of 0.5, and now uses error values that are further apart.

**Test.** `TestSequencesOfZerosAndErrorValuesAddNoIncrease`.

**Cost.** A counter that leaves 0 and then rests has that step in its bound. So has one that rested for the hour before
the read, and then jumps.
