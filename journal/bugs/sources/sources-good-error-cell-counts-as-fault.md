# "No error" and 0.0 counted as faults

**Found by:** an independent, model-made test, on simulated data (`sources-good-error-cell-counts-as-fault`).

**Symptom:** Rows with "No error" were skipped, and under `mapping.fault` each row with `0.0` was a `sensor_fault`. aaa6ba08 had
caused that for tables.

**Cause:** Only the text `0` was zero, and no negated word was good.

**Fix:** A fault field is parsed as a number first, and the negations of the fault words are good.

**Test:** `TestOrdinaryUnreadColumnRefusesNoRow`, `TestMappingGivesAColumnItsRole`.
