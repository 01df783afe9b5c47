# A bad status code was ignored

**Found by:** an independent test of the connectors.

**Symptom:** A value beside `"StatusCode": "BadSensorFailure"` was good.

**Cause:** Only `quality` and `opcquality` counted in a record without a `value` field.

**Fix:** `QualityCode` and `validity` are qualities in any record. `StatusCode` counts if it is a bad or uncertain
status of OPC UA. Treating it as a full quality would refuse exports in which it is a machine state.

**Test:** `TestScenarios/attributes.txt`.

**Cost:** an unknown `validity` asks for a setting. Speed was not measured.
