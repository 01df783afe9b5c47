# One damaged file in a deferred restore stopped all later backups

An independent, model-made test of the operator's tools found it with simulated data. The file never counted as lost, so `/readyz`
and `backup` failed for good. The reproduction is `operator-deferred-restore-never-ends`.

**Cause.** Any name in the backup directory counted as obtainable.

**Fix.** After a failed copy the twin verifies the source, and lists a damaged one in `restore-damaged`. A later backup takes a
damaged copy of a lost file for none.

**Test.** `TestDamagedFileOfADeferredRestoreBecomesLost`.

**Cost.** None.
