# Reactive power was read as a quality

**Found by:** an independent test of the connectors.

**Symptom:** With `time,power,Q,V`, a negative `Q` made `power` a fault.

**Cause:** `V` was taken as the value of a tag, and so `Q` as its quality.

**Fix:** `Q` is no quality in a table with a column for each channel, nor is a numeric `Q` beside a named JSON channel.

**Test:** `TestScenarios/attributes.txt`.

**Cost:** none. Speed was not measured.
