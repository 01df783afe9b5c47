# A value without a quality took the next tag's

**Found by:** an independent test of the connectors.

**Symptom:** Under `pitch,Quality,wind,power,Quality`, a bad power made wind a fault. No release had this bug.

**Cause:** The nearest quality applied across other values.

**Fix:** It does so only if every quality column has several values.

**Test:** `TestScenarios/siblings.txt`.
