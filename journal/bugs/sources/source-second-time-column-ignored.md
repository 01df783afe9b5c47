# Every tag got the first time column

**Found by:** an independent test of the connectors.

**Symptom:** With `ts,wind,ts,power`, `power` had the time of `wind`.

**Cause:** Only names such as `Time` counted as repeated columns or as suffixes.

**Fix:** Every kind of time name can repeat, and `ts`, `SourceTimestamp` and `sample_time` can be suffixes.

**Test:** `TestScenarios/attributes.txt`.

**Cost:** none. Speed was not measured.
