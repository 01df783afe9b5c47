# A backup to a file replaced the last copy of a lost sealed file

An independent, model-made test of storage found it with simulated data. It succeeded without a warning, and so did the restore.
The reproduction is `storage-file-backup-replaces-last-copy`.

**Cause.** An export omits lost files, and `backup` compared only the names of the sites.

**Fix.** If a file has become lost since the previous backup, `backup` fails and writes `FILE.new`. `backup` and `restore` warn of
lost files.

**Options and limits.** Carrying the file over would need the chunks renumbered, and fails for rollups, whose predecessor has
another name.

**Test.** `TestBackupThatCanHaveTheLastCopyOfASealedFileIsNotReplaced`,
`TestFileThatIsLostEverywhereStopsNeitherMaintenanceNorBackups`.

**Cost.** The command fails until the operator repairs the loss or moves the file away.
