# A re-added device with pending rows repeated its alarms after a restore

**Found by:** a review of the fix for re-added devices.

**Symptom:** The refill raised excursions from before the removal again.

**Cause:** A new alarm ignored repeated rows only if its lane had no pending row.

**Fix:** Each backfill frame tells which of its rows were pending, and the alarm ignores the others up to its first live
value.

**Test:** `TestReaddedDeviceWithPendingRowsRepeatsNoAlarmInItsRefill`.

**Cost:** A frame states no position per row. If it has both kinds, and the lane lacks samples in some rows, saved rows
next to the pending ones are evaluated again.
