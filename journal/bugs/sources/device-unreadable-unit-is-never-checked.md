# A unit that was unreadable once was never checked

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-unreadable-unit-is-never-checked`).

**Symptom:** A starting server had `BadWaitingForInitialData` in `EngineeringUnits`. All later values in W were good in
a channel with kW.

**Cause:** An unreadable unit counted as none, and only an item's first notification caused a check.

**Fix:** The client keeps each item's metadata, reads it before the first value, and gives every change the unit that
applies to it. An unreadable unit makes the value a fault, and is read again each second and when the value becomes
good. A denial of access counts as no unit, because no later request can succeed.

**Rejected:** Checking at the first notification: a connection that fails at that moment would turn right readings into
faults.

**Test:** `TestOPCUAValueIsGoodOnlyOnceItsUnitHasBeenRead`.

**Cost:** Values are faults while a unit is unreadable.
