# A stop during a restart of the device dropped lines that it had read

**Found by:** an independent test of the device's fixes, from reading.

**Symptom:** SIGTERM during a reload or a change of type ended `twinsync device` with status 0, without the lines that it
had taken from its pipe meanwhile.

**Cause:** The [queue of a restart](../rows/edge-type-change-delays-arrival-times.md) and the stop were equal cases of one `select`.

**Fix:** A stop takes effect once the queue is empty.

**Test:** `TestStopDuringARestartKeepsTheLinesThatWereReadAhead`.
