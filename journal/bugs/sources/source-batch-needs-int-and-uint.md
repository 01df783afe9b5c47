# A batch that needed two types lost readings

**Found by:** an independent test of the connectors.

**Symptom:** Of 2^64-1 and -2 in one batch of MQTT or OPC UA changes, one became a `sensor_fault`.

**Cause:** The type was decided once for the batch.

**Fix:** A batch is split before a change that alters the type of a channel with an earlier change in it.

**Test:** `TestBatchWithSignedAndUnsignedIntegers`.
