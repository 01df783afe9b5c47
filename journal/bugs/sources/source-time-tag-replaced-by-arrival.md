# A time in a tag was replaced by the time of arrival

**Found by:** an independent test of the connectors.

**Symptom:** With `"time": {"value": T}`, an hour-old reading was fresh.

**Cause:** Tag values and array elements were in no scope that the search for a time visited.

**Fix:** Scopes list their nested times. One of those asks for `time_field`, which can select it. Taking it unasked
would misdate values beside a list of events.

**Test:** `TestScenarios/attributes.txt`.

**Cost:** such an input needs `time_field` or `time_format: arrival`. Speed was not measured.
