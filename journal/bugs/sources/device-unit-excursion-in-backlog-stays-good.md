# Values between two changes of a unit stayed good

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-unit-excursion-in-backlog-stays-good`).

**Symptom:** During a disconnection, the unit became W and kW again, and 20 values in W were good.

**Cause:** Values between two SemanticsChanged bits kept their unit if it was the same before and after.

**Fix:** Their unit is unknown, so they are faults.

**Test:** `TestValueBetweenTwoChangesOfItsUnitIsAFault`.

**Cost:** Two changes of another property, such as `EURange`, within one backlog make the values between them faults
too.
