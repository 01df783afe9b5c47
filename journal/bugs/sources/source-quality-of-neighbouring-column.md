# A tag got the quality of its neighbour

**Found by:** an independent test of the connectors.

**Symptom:** With `time,Quality,wind,Quality,power`, a bad value was good and a good one a fault.

**Cause:** Repeated qualities always followed their value, and repeated statuses applied to the whole row.

**Fix:** Repeated qualities, statuses and flags belong to the values on one side, which the header decides.

**Test:** `TestScenarios/attributes.txt`.

**Cost:** a header with an undecidable side is refused. Speed was not measured.
