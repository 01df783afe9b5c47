# A restore from an older deployment directory revived a revoked token

An independent, model-made test of the operator's tools found it with simulated data. After a restore on new machines, a token
that the backup's catalog had revoked set a guard, and no command asked for `--overwrite`. The reproduction is
`operator-restore-revives-revoked-token`.

**Cause.** `apply` numbered the old plan above the catalog's revision. The new machines had no cache to refuse it, and the
catalog's leader committed it.

**Fix.** The twins start provisionally, and take the backup's tokens and revocations; see [the
decision](../../decisions/installed-revisions.md). `rollout --overwrite` merges the two, and asks.

**Options and limits.** If the catalog's twin starts over 10 s after the others, those accept the directory's tokens until it
does, as before.

**Test.** `TestRestoreOnNewMachinesFromAStaleDirectoryKeepsTheBackupsRevision`,
`TestRestoreAndRecoveryOnNewMachinesTakeACurrentDirectory`.

**Cost.** Nothing expires until the overwrite.
