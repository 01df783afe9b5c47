# Rows in a former data directory counted as saved

**Found by:** a review of the device's reload.

**Symptom:** After a reload with another `data_dir` during an outage, the end of the input reported no unsaved rows.

**Cause:** The wait covers the open spool, and only losses were carried across a restart.

**Fix:** The node remembers each directory that it has closed with unsaved rows and not opened again. It names them in its
error, and exits with status 1.

**Test:** `TestRowsInAFormerDataDirectoryDoNotCountAsSaved`.
