# A long lag limit for `low` made `normal` stale

**Found by:** an independent test of the link.

**Symptom:** With `lag_limits: {low: 20m}` and spare capacity, 72 of 280 reads of `normal` were stale, with ages up to
21 s.

**Cause:** One `low` frame held minutes of rows and occupied the link for 20 s, in which no `normal` frame was
requested. The load was also tested only over `low`'s interval, and restoration took its time constant from it.

**Fix:** A frame with the longer limit holds only the rows that the link carries in a quarter of the shorter interval.
The lanes with shorter limits are restored at its pace. Equal
limits behave as before.

**Test:** `TestLongLagLimitOfOnePriorityKeepsTheOtherFresh`, and `TestScenarios/deadlines.txt`.

**Options and cost:** Planning both priorities with the shorter limit would have been simpler, but the longer limit
would no longer serve as a buffer.
Testing the load over the shorter interval too was undone: an independent test found that with `{normal: 3s, low: 60s}`
it widened and decimated `high` repeatedly in a constant overload.
