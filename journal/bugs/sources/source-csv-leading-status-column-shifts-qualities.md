# A row's own status shifted the qualities of its tags

**Found by:** an independent test of the connectors.

**Symptom:** Under `Time,Status,wind,Status,power,Status`, a bad power was good. No release had this bug.

**Cause:** Qualities preceded their values whenever no value stood before the first.

**Fix:** Both ends of the header decide, and a header that fits either side is refused. A name that does not repeat is
the quality of the row.

**Test:** `TestScenarios/siblings.txt`.
