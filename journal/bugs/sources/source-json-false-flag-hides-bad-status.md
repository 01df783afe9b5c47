# An unset flag hid a bad status

**Found by:** an independent test of the connectors.

**Symptom:** The quality `{"status": "Bad", "stale": false}` was good.

**Cause:** One known flag decided the whole object.

**Fix:** Any bad member makes it bad. Unset flags make it good only if it has no other member.

**Test:** `TestScenarios/siblings.txt`.
