# A time of receipt replaced the timestamp

**Found by:** an independent test of the connectors.

**Symptom:** With `received_at_utc`, an hour-old reading was current.

**Cause:** A zone in a name outranked the meaning of the name.

**Fix:** A time of receipt is the last choice among named times, also after `ts`.

**Test:** `TestScenarios/attributes.txt`.

**Cost:** none. Speed was not measured.
