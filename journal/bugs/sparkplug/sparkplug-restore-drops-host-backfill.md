# A restore left a hole at a Sparkplug host

**Found by:** an independent test of the connectors.

**Symptom:** The host was down, the twins were restored, and the host returned before the device. It lacked 146 of 150 samples.

**Cause:** The publisher waited only for `pending` gaps. Until a device answers a restore, its gap is an uncertain `no_data`.

**Fix:** From a new epoch until the device's next row, an uncertain gap counts as pending. A new epoch also rewinds, since
backfill can have read the restored history first. Waiting for every uncertain gap was rejected: a crash leaves one for good.

**Test:** `TestRangeThatARestoreHasDiscardedWaitsForItsRefill`.
