# `restore` selected the empty backup of a later epoch

An independent, model-made test of backups found it with simulated data. The twins had started empty, and the timer had run once.
The reproduction is `backup-restore-selects-empty-epoch`.

**Cause.** It took the newest checkpoint of any epoch.

**Fix.** With several epochs of a site it needs `--before`, and its refusal lists the value for each.

**Options and limits.** The number of sealed files is only a hint, so it does not choose by that.

**Test.** `TestDeploymentThatHasLostItsDataCannotReplaceItsBackup`.

**Cost.** A second restore from one directory needs `--before`, until the operator deletes the earlier epoch.
