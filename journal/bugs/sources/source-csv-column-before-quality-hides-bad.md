# A column between a value and its `Quality` removed that quality

**Found by:** an independent test of the input formats.

**Symptom:** In `time,wind,wind_unit,Quality,power,Quality`, a Bad wind was saved as good.

**Cause:** If one quality followed a single value, each was assumed to describe only the adjacent column.

**Fix:** The assumption is removed. Such a header is refused, with the column names and the setting that resolve it.
That includes `pitch,Quality,wind,power,Quality`, which has the same structure.

**Test:** `TestScenarios/quality_columns.txt`.
