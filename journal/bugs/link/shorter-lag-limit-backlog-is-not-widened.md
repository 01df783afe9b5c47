# A backlog of the priority with the shorter lag limit was not widened

**Found by:** the review of changed tests, after [a fix was undone](link-unequal-lag-limits-degrade-high-repeatedly.md).

**Symptom:** 20 model devices on 64 kbps had a surge of 5 s. `normal`, with a limit of 10 s, lagged by 16.2 s if `low`
had a limit of 1 minute, and by 23.9 s with 20 minutes. It was flagged stale.

**Cause:** The load was tested only over the longer interval, in which the backlog fitted at nominal bounds.

**Fix:** The widening of `normal` and `low`, its restoration and the limit on a frame's rows also test the shorter
interval. Decimation and the stages of `high` do not. The lag is 8.6 s in both cases. Equal limits behave as before.

**Test:** `TestBacklogOfThePriorityWithTheShorterLagLimitIsWidened`, and the restored case of `TestScenarios/deadlines.txt`.

**Options and cost:** In the runs that were compared, nominal bounds returned up to 6.6 s later. In three runs of the
earlier reproduction, `high` was never widened, and about 7% fewer samples arrived live. A backlog that also
needs decimation is [still open](../../open/link.md).
