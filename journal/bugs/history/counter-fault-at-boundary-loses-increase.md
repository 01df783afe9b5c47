# A fault across midnight was in neither day

**Found by.** A model-made input in the style of public reports. The reproduction is
`counter-fault-at-boundary-loses-increase`.

**Symptom.** Two complete days added up to 2,750 ± 0 instead of 2,880.

**Cause.** A step across an edge and across bad samples was left out, as one across a gap was.

**Fix.** Each window of such a step has it in its bound. A read looks beyond its range for the other sample. See [the
decision](../../decisions/counter-steps.md).

**Tests.** `TestIrregularStepsOfACounterWidenTheBoundOrLeaveNoIncrease`,
`TestWindowsAgreeWithAPlainReferenceBeforeAndAfterTheirSamplesExpire`, `TestIncreasesOfAdjacentWindowsAddUp`.

**Cost.** A read of a counter's windows also reads an hour of rollups on each side, and up to 32 days if that has no
good sample.
A read in which a counter leaves 0 runs twice.
