# A second upgrade ran the plan of the first, abandoned one

An independent, model-made test of the operator's tools found it with simulated data. After an upgrade, a downgrade, a change of
the plan and another upgrade, a token had its former role again. The reproduction is `operator-second-upgrade-reverts-plan`.

**Cause.** The cached revision outlived the downgrade, and made the twin refuse the newly installed one.

**Fix.** The cache counts against an installed revision only if the two share an ancestor, or the data directory has `audit/`,
which no release without revisions creates. Otherwise the twin deletes it, and asks the catalog and its peers.

**Options and limits.** A new marker file would be absent from every data directory of 0.5.0. The version of the stored topology
is exact, but reading it opens the database before the settings are known.

**Test.** `TestCachedRevisionOfDiscardedDataYieldsToTheInstalledOne`.

**Cost.** The first version had no test of ancestors, which [lost readings](backup-restore-adopts-refused-revision.md).
