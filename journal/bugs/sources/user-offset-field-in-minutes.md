# An offset in minutes was read as hours

**Found by:** an independent test with files as users save them.

**Symptom:** `utc_offset` -300 was -03:00.

**Cause:** Three digits were always an hour and two digits of minutes.

**Fix:** In an input, three digits that are also a possible count of minutes ask for `timezone`. The sign of such counts
differs between systems, so they are not converted.

**Test:** `TestScenarios/ambiguities.txt`.
