# Open again: a late OPC UA change leaves an earlier run's held samples

**Found by:** a review of the corrections of held samples.

**Symptom:** node-opcua confirmed a value for 6 s after it had changed, and reported the change after a reload or
restart of the device. History kept 57 good samples of the old value.

**Cause:** The times of held samples are only in memory, and history matches a correction only within one run's scope.

**Fix:** None. 24f360b was [undone](held-values-without-a-flag.md), because it erased right history.

**Test:** `TestLateChangeWithdrawsTheHeldSamplesOfAnEarlierRun`, an expected failure.

**Cost:** None.
