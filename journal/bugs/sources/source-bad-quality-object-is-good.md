# A structured quality was ignored

**Found by:** an independent test of the connectors.

**Symptom:** A value beside `"quality": {"validity": "invalid"}` was good.

**Cause:** Objects were read only beside a `value` key, and an unknown one counted as no quality.

**Fix:** Codes, flags, lists and maps by channel are reduced to a scalar. Any other structure is an unknown quality.

**Test:** `TestScenarios/attributes.txt`.

**Cost:** an unknown structure asks for a setting. Speed was not measured.
