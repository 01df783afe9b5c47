# A column in mapping.fault was ignored

**Found by:** an independent, model-made test, on simulated data (`sources-fault-column-ignored-with-quality-field`).

**Symptom:** With `quality_field`, a wildcard or another letter case, the failed row was good.

**Cause:** `quality_field` turned off declared faults with the guessed ones, and a column had to equal its entry.

**Fix:** A declared fault always counts. Columns match entries as they match channels, and a wildcard describes the channel that it matches.

**Test:** `TestMappingGivesAColumnItsRole`.
