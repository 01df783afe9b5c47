# A restart of the device misdated piped readings

**Found by:** an independent test of the device.

**Symptom:** An exact channel's first fraction came while the gateway was down. 128 of 184 lines without a time were dated
up to 14.9 s late, unmarked. A reload on a slow disk did the same.

**Cause:** A line got its arrival time when the device read it, and the device read nothing while it restarted.

**Fix:** Every restart reads ahead, up to 65,536 lines or 32 MiB. A permanent queue was rejected: a bulk import would keep
it full, and a signal would then discard lines that had left the pipe.

**Test:** `TestLinesKeepTheirArrivalTimesWhileTheDeviceRestarts`.

**Still open:** values are stale, and flagged so, while a change of type waits for shore.
