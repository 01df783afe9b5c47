# The `--before` that `restore` listed rolled other sites back

An independent, model-made test of the fixes of restores passed the listed time for the newest epoch. Sites that the same backup had copied
later got their former epoch. The refusal of several epochs had introduced this. Its reproduction is
`backup-listed-before-restores-former-epoch`.

**Cause.** The time was one site's checkpoint plus 1 ms, but it filters all sites, and a backup stamps them in turn.

**Fix.** A former epoch's time is that of the next checkpoint of any site that starts another epoch. The newest epoch's follows all
checkpoints. Every twin lists the same times.

**Test.** `TestDeploymentThatHasLostItsDataCannotReplaceItsBackup`.
