# Backups succeeded although none could be restored

An independent, model-made test of backups found it with simulated data. With one truncated file in the directory, three more
backups succeeded, and `restore` restored nothing. The reproduction is `backup-succeeds-with-damaged-shared-file`.

**Cause.** `backup` trusted a file by its name, and `restore` failed for one damaged file.

**Fix.** Each run verifies every file, and copies a damaged one again. `restore` leaves out a damaged sealed file, which becomes
lost, and falls back from a damaged checkpoint to an earlier one of its epoch. Both warn.

**Options and limits.** Verifying a rotating share would let status 0 stand for a backup that does not restore. A backup to a
single file is still refused as a whole for any damage.

**Test.** `TestDamagedFileOfABackupDirectoryCostsOnlyThatFileAndIsRepaired`,
`TestRestoreTakesTheEarlierCheckpointIfTheNewestIsDamaged`.

**Cost.** Each run reads the whole directory. One core verified a cached file of 256 MiB at 2,178 to 2,380 MiB/s, so the disk is
the limit.
