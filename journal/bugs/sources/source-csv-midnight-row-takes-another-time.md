# The row of midnight took the time of another column

**Found by:** an independent test of the input formats.

**Symptom:** In `date,logged_at,wind`, the reading of 00:00 was saved at its `logged_at`.

**Cause:** Each row decided alone that a date at 00:00:00 has no time of day.

**Fix:** A date field that has shown a time of day holds whole timestamps. Before that, only a plain name such as
`Time`, or a field that is preferred anyway, supplies the time of day. Beside another, the row waits for one that
decides, or asks for `time_field`.

**Test:** `TestScenarios/midnight.txt`.
