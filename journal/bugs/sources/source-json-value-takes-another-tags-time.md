# With `time_field`, a tag took another tag's time

**Found by:** an independent test of the connectors.

**Symptom:** A tag without a time was stored at its neighbour's. No release had this bug.

**Cause:** A nested time was offered to every outer scope.

**Fix:** A time stays within the tag or event that it dates.

**Test:** `TestScenarios/siblings.txt`.
