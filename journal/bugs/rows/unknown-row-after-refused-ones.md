# A damaged row after refused ones was in no pending or lost gap at its time

**Found by:** the seeded simulation (dense seed 85001252, after a change of timing).

**Symptom:** The row's time lay in an uncertain `no_data` gap, next to the `pending` one of the refused rows before it.

**Cause:** Damage and a crash had left no extent of the row. The device guesses one from the accepted rows around it, but this row continued the refused ones.

**Fix:** Shore also gives such rows the second next to a refused extent that they border, where samples are unusually far apart. A second guess by the device was rejected: a refused
extent splits regular samples, and would do so wrongly wherever the row was accepted. A second per row was too wide for joined extents (capacities seed 14200014). Archiving this is part of the capability `rough-losses`.

**Test:** `TestUnknownRowCanContinueTheRefusedRowsBeforeIt`.

**Cost:** None. If the refused neighbours have arrived, the gap is only at the row's position.
