# A bad sample at an edge shortened the hour before

**Found by.** An independent, model-made test of clients. The reproduction is
`client-bad-sample-shortens-previous-increase`.

**Symptom.** One NaN at a full hour gave 300 ± 0 instead of 400, with completeness 1 and no bad sample.

**Cause.** That of [a fault across midnight](counter-fault-at-boundary-loses-increase.md).

**Fix.** The same. Both hours now have 300 ± 200.

**Tests.** `TestIrregularStepsOfACounterWidenTheBoundOrLeaveNoIncrease`,
`TestWindowsAgreeWithAPlainReferenceBeforeAndAfterTheirSamplesExpire`.
