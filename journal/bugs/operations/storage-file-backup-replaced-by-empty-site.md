# Twins that restarted empty replaced their only backup file

An independent, model-made test of storage found it with simulated data. The periodic backup ran before the restore, and the file
then held an empty site. The reproduction is `storage-file-backup-replaced-by-empty-site`.

**Cause.** `backup` compared only the names of the sites.

**Fix.** It reads each site's epoch from the snapshots in both files. If they differ, it fails and writes `FILE.new`. If the twin
says that the epoch began with `restore` or `recover`, it succeeds and keeps the former file as `FILE.EPOCH`.

**Options and limits.** A new record would be absent from existing files. Refusing every change of the epoch would break the
periodic backup after each recovery.

**Test.** `TestBackupFileOutlastsEmptyTwinsAndIsKeptAfterARestore`.

**Cost.** The new file is read back once. Each recovery leaves one more file for the operator to delete.
