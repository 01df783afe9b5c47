# A sibling quality applied only to scalars

**Found by:** an independent test of the connectors.

**Symptom:** An array, series or object beside `"wind_quality": "Bad"` was good.

**Cause:** Siblings were matched among scalar members only.

**Fix:** They apply to nested members and to the columns of a series too.

**Test:** `TestScenarios/siblings.txt`.
