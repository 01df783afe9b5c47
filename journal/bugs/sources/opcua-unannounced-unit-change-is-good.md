# A value was good for 10 s after an unannounced change of its unit

**Found by:** an independent, model-made test, on simulated data.

**Symptom:** 1000 W was stored as 1000 kW if the server did not set `SemanticsChanged`.

**Cause:** Only the periodic check, every 10 s, read the unit again.

**Fix:** After each round, the device reads the units of the items that have changed. If one differs, that round's values
and the next are faults, until the periodic check has the new unit.

**Test:** `TestMonitoredValueWithAnUnannouncedUnitIsAFault`, against node-opcua.

**Cost:** One Read per round that has a change of a node with a unit, and its round trip as latency, at most 200 ms. The
load on a real controller is not measured. [A later fix](opcua-unconfirmed-metadata-gives-wrong-values.md) has replaced this check.
