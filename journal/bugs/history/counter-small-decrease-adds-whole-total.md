# A dip of a counter added its whole total

**Found by.** A model-made input in the style of public reports. The reproduction is
`counter-small-decrease-adds-whole-total`.

**Symptom.** A fall by 0.5 kWh gave a day's increase of 502,430 instead of 1,440.

**Cause.** Every decrease was a reset to 0.

**Fix.** A fall by up to 1% counts as its difference, and widens the bound. Rollups of 0.5.0 are rebuilt while their
samples remain. On real processes, a window that 0.5.0 had sealed with 500,890 read 600 ± 1 after the upgrade, also once
its samples had expired. See [the decision](../../decisions/counter-steps.md).

**Tests.** `TestIrregularStepsOfACounterWidenTheBoundOrLeaveNoIncrease`,
`TestWindowsAgreeWithAPlainReferenceBeforeAndAfterTheirSamplesExpire`,
`TestUndividedRollupsOfACounterAreRebuiltWhileTheirSamplesRemain`.

**Cost.** A rollup with a fall or a jump is rebuilt from its frames once.
