# A signed rollover gave an increase of 0

**Found by.** A model-made input in the style of public reports. The reproduction is
`counter-signed-rollover-zeroes-increase`.

**Symptom.** A 32-bit counter that rolled over gave 0 ± 0 for a day of 14,400 Wh.

**Cause.** A reset was taken to start from 0 even if the next value was negative.

**Fix.** Such a window has no increase, because the list does not state the counter's width. See [the
decision](../../decisions/counter-steps.md).

**Tests.** `TestIrregularStepsOfACounterWidenTheBoundOrLeaveNoIncrease`,
`TestWindowsAgreeWithAPlainReferenceBeforeAndAfterTheirSamplesExpire`.
