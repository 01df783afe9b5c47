# A zone in a column's name was ignored

**Found by:** an independent test with files as users save them.

**Symptom:** `Date-Time (PST)` and `Time (UTC + 1)` were read as UTC.

**Cause:** The error of parsing the zone was discarded, and the pattern for offsets allowed no spaces.

**Fix:** Names, rows of units, titles and fields share one parser, which keeps a zone that it does not understand. That
asks for `timezone`.

**Test:** `TestScenarios/ambiguities.txt`.
