# A Modbus session that had written samples ended as a failure to connect

**Found by:** `TestModbusWithPymodbus`, which failed once on a loaded machine.

**Symptom:** That run's message was not kept, and 480 reruns passed. With 15 ms added to each request, 10 of 10 runs
timed out while they waited for the log entry of the second disconnection.

**Cause:** A session counted as connected only after a whole poll, but a slow poll writes rows before its end.

**Fix:** It counts from its first successful response. All 10 slowed runs pass.

**Test:** `TestSessionWithASampleCountsAsConnected`.

**Cost:** None.
