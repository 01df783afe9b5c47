# `backup` replaced a file that it could not read

**Found by:** a review of the fixes for backups.

**Symptom:** After a read error, a backup with other sites would have been overwritten.

**Cause:** Every error counted as a malformed file.

**Fix:** An error of the file system fails the command.

**Test:** `TestUnreadableBackupIsNotReplaced`.
