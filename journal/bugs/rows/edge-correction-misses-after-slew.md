# Corrections missed their samples while the timeline slewed

**Found by:** an independent test of the device package.

**Symptom:** After a wall clock step of 200 ms, 109 of 150 samples kept the wrong value, and their corrections were
additional samples.

**Cause:** A monotonic time was converted with the timeline's present offset, which each heartbeat could move by 1 ms.

**Fix:** The timeline records its adjustments, and converts a time with the offset that applied to it. A correction from
before the oldest record is refused. A step of cluster time by over 2 s between a sample and its correction still
separates the two.

**Options:** Recording such steps too would give a sample from just before the repair of slow twin clocks the wrong
time, unmarked. That was not built.

**Test:** `TestCorrectionGetsTheTimestampOfItsSampleWhileTheTimelineSlews`.

**Cost:** Up to 65,536 records of 24 bytes.
