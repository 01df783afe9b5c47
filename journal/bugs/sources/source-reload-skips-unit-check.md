# A reload skipped the check of units

**Found by:** an independent test of the connectors.

**Symptom:** After a change of unit and SIGHUP, 1500 kW was served as 1500 MW.

**Cause:** The row of units was checked and not kept.

**Fix:** The header keeps its known units, and `Resume` checks them.

**Test:** `TestResumeChecksUnits`.

**Cost:** the input ends with the error that a start gives. Speed was not measured.
