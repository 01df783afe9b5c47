# Rows that a restore lost read as `no_data` after an upgrade

**Found by:** an independent, model-made test of the operator's tools, on simulated data
(`operator-upgraded-spool-hides-lost-rows`).

**Symptom:** After an upgrade from da0133f and a restore, 80 lost readings were in a certain `no_data` gap.

**Cause:** A spool of version 2 does not know the times of its deleted rows, so their extent was one instant.

**Fix:** The first lost extent reaches back to the backup's time if its own start is a guess.

**Test:** `TestLossAfterARestoreReachesBackToTheBackupIfVersion2HasDeletedTheRows`.

**Cost:** None. If the restore precedes that device's first contact after the upgrade, it still reports no loss, because
it does not know that the epoch has changed.
