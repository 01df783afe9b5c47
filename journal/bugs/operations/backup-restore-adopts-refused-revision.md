# After a restore, twins ran an outdated plan that they had refused

An independent, model-made test of the fixes of restores installed a directory from an outdated copy, which the twins refused, and then
restored an older backup. The outdated plan's shorter retention deleted 100 of 100 simulated rows. [The fix for abandoned
upgrades](operator-second-upgrade-reverts-plan.md) had introduced this. Its reproduction is `backup-restore-adopts-refused-revision`.

**Cause.** An emptied data directory made the twin delete its cached revision, the only record of the one in force.

**Fix.** The cache yields only if it also has no ancestor in common with the installed revision. A directory of a release without revisions
starts a new history, and a copy does not.

**Test.** `TestTwinWithoutDataRefusesARevisionThatForksFromItsCachedOne`.
