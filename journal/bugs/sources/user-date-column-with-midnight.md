# A date with midnight hid the time column

**Found by:** an independent test with files as users save them.

**Symptom:** `2027-01-07 00:00:00,13:10:00` under `Date,Time` was stored at midnight.

**Cause:** A field with any time of day was taken alone.

**Fix:** Midnight in a field that is named as a date alone gives way to a time field. A `Timestamp` at midnight does
not, since the other field can be in another zone.

**Test:** `TestScenarios/ambiguities.txt`.
