# Restoring one site moved the time of all sites

**Found by:** an independent test of [the restore of one site](panicked-site-blocks-backup-and-restore.md).

**Symptom:** With a backup from a period in which cluster time was an hour ahead, the untouched sites turned stale.

**Cause:** Cluster time never precedes an applied entry, and all sites share it.

**Fix:** `--replace-site` refuses a backup that is ahead of both the twin's stored time and its wall clock.

**Test:** `TestReplaceSiteDoesNotMoveClusterTimeAhead`.

**Options:** A restore of all twins only warns, and still starts from the backup's time. A refusal there could withhold the
only copy of the history. The manual now says which backup sets the time back.
