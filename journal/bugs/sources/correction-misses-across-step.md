# A correction missed its sample across a step of cluster time

**Found by.** A review of [the fix for slews](../rows/edge-correction-misses-after-slew.md).

**Symptom.** After a step of 10 s, a correction was an additional sample 10 s later, and the wrong value stayed.

**Cause.** A large step applies to every later write, and the device did not remember which samples it had written
before it.

**Fix.** Each step records every channel's newest sampling time. A correction undoes the steps since its sample, and is
marked as an estimate if that was. After 64 steps it is refused.

**Tests.** `TestCorrectionGetsTheTimestampOfItsSampleAcrossAStepOfClusterTime`,
`TestCorrectionOfTwoChannelsFollowsTheStepBetweenTheirWrites`.

**Cost and limits.** A step back that makes a sample future begins a new timestamp scope. History then has both the
sample and its correction, at one time.
