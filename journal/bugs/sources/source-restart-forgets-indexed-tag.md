# An indexed address forgot its tag

**Found by:** an independent test of the connectors.

**Symptom:** After a restart, or a reload of an MQTT source, `values.0.v` could follow `Generator.speed` instead of
`Rotor.speed`.

**Cause:** The tie was held only by the decoder.

**Fix:** `source-channels.json` has it as `tag_id`.

**Test:** `TestIndexedAddressKeepsItsTagAfterRestart`.
