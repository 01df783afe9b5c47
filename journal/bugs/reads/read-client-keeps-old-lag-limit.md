# A resumed subscription kept the old lag limit

**Found by.** An independent test of reads.

**Symptom.** After `lag_limits` was lowered in a rolling restart, a running subscription called stale values fresh.

**Cause.** A resumed subscription gets no layouts, and the client compared layouts without their stale limits. A watch's
cursor held old deadlines too.

**Fix.** The cursor holds the lag limits, and a node with other limits answers it with a snapshot. The client compares
the limits.

**Tests.** `TestResumedSubscriptionTakesTheNewLagLimit`.

**Cost and limits.** A cursor of an earlier release gets a snapshot with `missed`.
