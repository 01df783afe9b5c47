# A failed reading, or another machine's, was good

**Found by:** an independent, model-made test, on simulated data.

**Symptom:** A flat object's integer `status`, and a table's `err` or `id` column, were ignored with a warning.

**Cause:** Only a JSON object's `err` and `id` had the roles that their names suggest.

**Fix:** On a new device each needs a role in the mapping once it is not 0. `mapping.fault`
applies to columns too.

**Test:** `TestFailedReadingWithAnIntegerStatusOrErrorCodeIsNotGood`, 
`TestMappingGivesAColumnItsRole`.

**Cost:** The rule for a table's `id` [was undone](sources-row-id-column-refuses-file.md). An upgraded device
[keeps the former rules](../../open/sources.md#unread-fields-on-an-upgraded-device).
