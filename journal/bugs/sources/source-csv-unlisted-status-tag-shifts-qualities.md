# An unlisted tag called `Status` shifted all qualities

**Found by:** an independent test of the input formats.

**Symptom:** In `time,Status,Quality,wind,Quality,power,Quality,Comment`, each channel had its left neighbour's quality.

**Cause:** A column with a qualifier's name was assumed to be no tag.

**Fix:** Such a column counts as a possible value when the side is chosen, unless its name repeats.

**Test:** `TestScenarios/quality_columns.txt`.
