# A restore deleted history under a former retention

**Found by.** An independent, model-made test of the operator's tools. The reproduction is
`operator-restore-applies-former-retention`.

**Symptom.** Twins were restored with directories that preceded a longer `retention`. A site that started before the
catalog lost all 100 readings, on every twin.

**Cause.** Each replica moved its horizons by its own node's settings, and snapshots spread the result.

**Fix.** Readings expire by the longer of the committed and the node's retention, and rollups and alarms only while the
node runs the committed revision. That alone is not enough, because a restored site commits any revision. It therefore
stores the backup's revision and retention, and keeps them until a revision descends from that one, or changes
`retention`. Comparing only the numbers would fail for a stale directory that is applied after the disaster, whose
number is higher.

**Tests.** `TestExpiryFollowsTheCommittedRevision`, `TestRestoredSiteKeepsItsRetentionUntilAnOperatorShortensIt`,
`TestRemovedSiteFollowsTheDescendantsOfItsLastRevision`, and the simulation's
`TestTwinsWithAFormerRevisionExpireNothing`, which finds the bug when it is planted again.

**Cost.** A twin that refuses a revision expires no statistics or alarms. One case needed
[a later fix](../history/restored-site-expires-channel-lists.md).
