# JSON with unrelated times, qualities or devices was refused

**Found by:** an independent test of the connectors.

**Symptom:** `{"wind": 5}` was refused beside another value with its own time, a list of dated alarms, or `"quality":
{"thd": 3.1}`. A changing `alarm.device` ended the input. No release had this bug.

**Cause:** The searches for nested times, structured qualities and machines took any field with such a name.

**Fix:** A time stays within the tag, record or event that it dates. An unknown structure is a quality only if it holds
codes, flags or verdicts. A sibling object names the machine only if it is a header or names a turbine.

**Test:** `TestScenarios/ambiguities.txt`.
