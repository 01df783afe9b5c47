# A version called `v` hid the header's time

**Found by:** an independent test of the input formats.

**Symptom:** With `{"meta": {"v": 2, "timestamp": ...}, "wind": 7}`, an old reading was saved at its arrival.

**Cause:** Every object with `v` was assumed to be a tag that owns its time.

**Fix:** The time in an object with a header's name that no channel reads asks for `time_field`, which can select it.

**Test:** `TestScenarios/json_ambiguities.txt`.
