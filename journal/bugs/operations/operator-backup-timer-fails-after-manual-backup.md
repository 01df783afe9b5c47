# The daily backup failed after the guide's first backup

An independent, model-made test of the operator's tools found it with simulated data. The unit could not open the `LOCK` that root
had left. The reproduction is `operator-backup-timer-fails-after-manual-backup`.

**Cause.** It changed the owner of the top directory only.

**Fix.** It changes that of all files before each run.

**Options and limits.** The unit's commands were run without systemd.

**Test.** `TestBackupUnitOwnsWhatRootHasWritten` checks the unit's commands. The reproduction runs them.

**Cost.** One pass over the directory's names.
