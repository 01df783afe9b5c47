# A reload made an MQTT device accept a changed unit

**Found by:** an independent test of the connectors.

**Symptom:** A tag under `scale: 0.001` changed from W to kW, and was refused. After SIGHUP, 1500 kW became a fresh 2 ± 1 kW.

**Cause:** Only an OPC UA source saved the unit from which a scale converts.

**Fix:** MQTT and standard input save it in `source-channels.json` too.

**Test:** `TestScaledChannelKeepsItsSourceUnitAfterRestart`.

**Cost:** If the first unit was the wrong one, the operator has to delete that file.
