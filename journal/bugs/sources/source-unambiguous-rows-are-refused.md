# Input that had been read rightly was refused

**Found by:** an independent test of the input formats.

**Symptom:** `Time,wind,power,Time`, `time,Status,wind,power,Status`, and `Time (LT)` ended
with an error.

**Cause:** A header that fits two layouts was refused even if both gave the same samples. `LT` looked like an unknown
zone.

**Fix:** The layouts are compared in each row. Two times around all values belong to the row. `LT` is local time.

**Test:** `TestScenarios/agreeing_columns.txt`, `TestLocalTimeInAColumnNameIsNoZone`.

**Undone:** reading `"1,250"` after `7.125` as 1250. A file with decimal commas has the same bytes, and was then wrong by a
factor of 1000 without a message. It needs `decimal_mark`.
