# A computed channel mixed scans after a restart

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-restart-mixes-scans-in-computed-channel`).

**Symptom:** The difference of two equal tags reached 50, and raised an alarm.

**Cause:** A server sends its queues item by item, and the device wrote scans after each message.

**Fix:** It writes once the server has no more notifications, or after 5 s.

**Test:** `TestBacklogThatComesItemByItemIsWrittenScanByScan`.

**Cost:** The start of a backlog waits for its end.
