# An OPC UA text forgot its decimal comma

**Found by:** a search for the mistake of the MQTT topics elsewhere.

**Symptom:** After `"980,5"`, the `"1.250"` of the same String node was stored as 1.25.

**Cause:** Each text was parsed by itself.

**Fix:** Each channel keeps its decimal mark while the source runs.

**Test:** `TestTextNodeKeepsItsDecimalMark`.
