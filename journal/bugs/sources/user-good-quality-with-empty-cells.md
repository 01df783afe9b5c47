# Empty cells were faults with `good_quality`

**Found by:** an independent test with files as users save them.

**Symptom:** An empty value with an empty quality became a `sensor_fault`, or made its row lack a time.

**Cause:** The quality was evaluated before the value was found to be empty.

**Fix:** An empty quality beside an empty value is not evaluated.

**Test:** `TestScenarios/ambiguities.txt`.
