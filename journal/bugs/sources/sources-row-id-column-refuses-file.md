# An export with a row number was refused

**Found by:** an independent, model-made test, on simulated data (`sources-row-id-column-refuses-file`).

**Symptom:** `id,time,wind` with the ids 1, 2 and 3 stored nothing. aaa6ba08 had caused that.

**Cause:** Each wide table's `id` counted as the name of a machine.

**Fix:** That rule is undone. The former bug has [another fix](table-id-column-mixes-machines.md).

**Test:** `TestOrdinaryUnreadColumnRefusesNoRow`.
