# A loss before a list edit made later pauses read `lost`

**Found by.** The simulation: `TestRuleEditsUnderRandomFaults`, seed 444.

**Symptom.** In one outage a device lost rows, changed its channel list, and later stopped for a while. That stop read
`lost`.

**Cause.** The missing range of the former list ends at index 0 of the new start, which no frame covers. So it kept the
first live sample after the outage as its later neighbour.

**Fix.** Backfill of the new list brings that neighbour closer.

**Tests.** `TestLossBeforeAListEditDoesNotExplainALaterPause`.

**Cost and limits.** None.
