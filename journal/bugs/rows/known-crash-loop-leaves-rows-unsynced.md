# A clean close left rows unsynced after a crash loop

**Found by.** An independent check of the documented limits.

**Symptom.** A device was killed 8 times within a second of its start, and then closed cleanly. A power loss took 80 of
180 rows.

**Cause.** A start synced only the last 4 files that earlier runs had left unsynced. The limit existed because after a
failed write the end mark did not say which files were durable.

**Fix.** The end mark has a second record with the index below which rows are durable. The first sync covers every file
past it, and starts at once.

**Options.** Removing the limit alone would write the whole spool again after each full disk.

**Tests.** `TestSyncCoversEveryFileOfACrashLoop`, `TestStartAfterAFullDiskRewritesNoSyncedFile`.

**Cost and limits.** `end.mark` has a new record, which earlier releases ignore. If an earlier release ended with a
failed write, the first sync after the upgrade writes the whole spool again, once.
