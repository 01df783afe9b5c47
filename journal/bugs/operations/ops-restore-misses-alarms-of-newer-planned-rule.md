# A planned rule that was newer than a backup ignored the refill

**Found by:** an independent test of the operator's tools.

**Symptom:** History had two excursions, and the journal no raise.

**Cause:** The rule counted as created at the restore.

**Fix:** The first plan after a rollback covers all readings that the state lacks.

**Test:** `TestFirstPlanAfterARestoreCoversTheRefill`.

**Cost:** Such a rule also raises excursions between the backup and its true creation, whose time is lost.
