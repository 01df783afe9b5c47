# One tag's code 192 made the others' `StatusCode` 0 a fault

**Found by:** an independent test with files as users save them.

**Symptom:** After one 192, every reading with `StatusCode` 0 was a `sensor_fault`.

**Cause:** The convention of OPC DA applied to the whole input, before the field's name.

**Fix:** `StatusCode` 0 is bad only in a channel that has itself shown a code of OPC DA.

**Test:** `TestScenarios/ambiguities.txt`.
