# Two turbines entered one stream

**Found by:** an independent test of the connectors.

**Symptom:** With `tags.turbine`, the readings of two turbines were stored as one.

**Cause:** The check and `filter` searched only enclosing objects.

**Fix:** Both also search sibling objects.

**Test:** `TestScenarios/attributes.txt`.

**Cost:** none. Speed was not measured.
