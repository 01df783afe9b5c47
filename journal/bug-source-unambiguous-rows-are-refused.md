# Input that had been read rightly was refused

**Found by:** an independent test of the input formats.

**Symptom:** `Time,wind,power,Time`, `time,Status,wind,power,Status`, `Time (LT)`, and `"1,250"` after `7.125` ended
with an error.

**Cause:** A header that fits two layouts was refused even if both gave the same samples. `LT` looked like an unknown
zone. An assumed decimal point decided no other number.

**Fix:** The layouts are compared in each row. Two times around all values belong to the row. `LT` is local time.
Between commas, the assumed point also makes the comma a thousands separator.

**Test:** `TestScenarios/agreeing_columns.txt`, `TestLocalTimeInAColumnNameIsNoZone`.

**Cost:** a comma-separated file with decimal commas needs `decimal_mark` if all its separated numbers are like `1.250`
and `"7,125"`.
