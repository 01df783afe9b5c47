# A value was good although no check had confirmed its unit or structure

**Found by:** a review of [the earlier fix](opcua-unannounced-unit-change-is-good.md), and then tests against node-opcua and asyncua with
simulated data.

**Symptom:** After an unannounced exchange of two fields, a channel had the other field's value for up to 10 s. With a Read of 150 ms or more,
1000 W was good as 1000 kW. Values that were queued while the device was stopped got the metadata of its restart.

**Cause:** Definitions were only read every 10 s. The check of units paused after a slow Read, and its values passed meanwhile. No process knew
what its predecessor had read.

**Fix:** A round [waits for a Read](../../decisions/opcua-value-checks.md) of its units and definitions that began after its arrival, and is not
acknowledged before. The session's file has the last known units and definitions.

**Test:** `TestUnannouncedChangeOfAStructureGivesNoWrongValue`, `TestMonitoredValueWithAnUnannouncedUnitIsAFault`,
`TestUnitThatTimesOutMakesOnlyItsOwnValuesFaults`, `TestValueThatWasQueuedBeforeAnUnseenChangeOf*`,
`TestHistoryEqualsTheLogOfAServerWhoseUnitsAreSlowToRead`.

**Cost:** One Read of the definitions per round with a changed structure. Values are one such Read older, or about 100 ms on a distant server, where all units are read in each round. A server that dies
during a check loses the unconfirmed values, which is counted. The load on a real controller is not measured.
