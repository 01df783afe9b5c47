# A restore from an older deployment directory revived a revoked token

An independent, model-made test of the operator's tools found it with simulated data. After a restore on new machines, a token
that the backup's catalog had revoked set a guard, and no command asked for `--overwrite`. The reproduction is
`operator-restore-revives-revoked-token`.

**Cause.** `apply` numbered the old plan above the catalog's revision. The new machines had no cache to refuse it, and the
catalog's leader committed it.

**Fix.** The twins start provisionally, and take the backup's tokens and revocations; see [the
decision](../../decisions/installed-revisions.md). `rollout --overwrite` merges the two, and asks.

**A late catalog.** At first, the twins still accepted the directory's tokens if the catalog's twin started over 10 s after them. A restored site
knows the number of its backup's revision, so a twin whose directory has missed that one now waits without a timeout. Copying the revocations into each site's
configuration would avoid the wait, but no backup of 0.5.0 has them there.

**Test.** `TestRestoreOnNewMachinesFromAStaleDirectoryKeepsTheBackupsRevision`,
`TestRestoreAndRecoveryOnNewMachinesTakeACurrentDirectory`, `TestRestoredSiteAcceptsNoTokenOfAnOutdatedDirectoryWithoutTheCatalog`.

**Cost.** Nothing expires until the overwrite. With an outdated directory, the API is unavailable until the catalog's twin has started.
