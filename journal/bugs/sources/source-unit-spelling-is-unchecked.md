# `kph` and `mW` passed for m/s and kW

**Found by:** a review of the journal and the documents.

**Symptom:** A row of units with either was accepted, and the values stored unscaled.

**Cause:** An unknown unit is accepted, and these were unknown.

**Fix:** They and other common spellings are in the families of units.

**Test:** `TestScenarios/ambiguities.txt`.
