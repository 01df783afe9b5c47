# Devices numbered 1.01 and 1.02 shared a stream

**Found by:** an independent test of [an unreleased fix](source-status-column-is-taken-for-second-machine.md), which
caused it.

**Symptom:** Beside a constant `Station`, their rows were saved as one machine's.

**Cause:** A fraction counted as a measurement.

**Fix:** That rule is removed.

**Test:** `machines.txt` in `internal/schema/record/testdata`.

**Cost:** A measurement in a column that is named only `Logger`, without a unit, is refused as a second machine.
