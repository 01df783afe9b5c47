# A Modbus server that closes after each response was always stale

**Found by:** an independent test of [an unreleased fix](source-modbus-single-connection-server-loses-readings.md),
which caused it.

**Symptom:** With 25 requests per poll, a channel had 6 of 150 samples.

**Cause:** Each repeat waited 100 ms.

**Fix:** Only a repeat after a new connection's failure waits.

**Test:** `TestServerThatClosesAfterEachResponseDelaysNoRequest`.

**Cost:** None.
