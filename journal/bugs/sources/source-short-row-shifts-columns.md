# A short row between spaces shifted its columns

**Found by:** a review of the journal and the documents.

**Symptom:** `2027-01-07 12:00:00 1500` under `time wind power` had the width of the header. In a trace, any short row
was padded at its end.

**Cause:** Spaces cannot show an empty cell, and they split a timestamp.

**Fix:** The timestamp is joined before the width is checked, and a short row between spaces is skipped with an error.

**Test:** `TestScenarios/ambiguities.txt`.
