# An OPC UA node's changed unit was ignored

**Found by:** a review of the journal and the documents.

**Symptom:** After a server changed a node from kW to W, its values stayed good in a channel with kW.

**Cause:** Neither `EngineeringUnits` nor the status bit `SemanticsChanged` was read.

**Fix:** The property is read with an item's first value and with each that has the bit, and checked like a row of
units. A mismatch is a `sensor_fault`. A channel with `scale` or `offset` is not checked, because the unit that it
converts from is unknown.

**Test:** `TestOPCUAValueWithAnotherUnitIsAFault`.

**Cost:** up to two requests per 100 nodes at the start of a session.
