# After a restore under an outdated retention, the expiry of a channel list deleted history

**Found by.** A model-made review of the fix that keeps a backup's retention.

**Symptom.** A device at its limit of channel lists lost the unused ones by the outdated plan's retention, and the site's horizon passed their rows.

**Cause.** Lists expire in `Apply`, by the committed `SiteConfig`. The backup's retention was only a local limit.

**Fix.** The twin that proposes the configuration raises its retention to the backup's, until an operator consents. Each replica stores the plan's
own retention, so that it still notices a change of it.

**Rejected.** A replicated limit would need a capability, and a restored site commits its configuration and sweeps before it can activate one.

**Tests.** `TestChannelListsOfARestoredSiteOutliveAnOutdatedRetention`, whose fixture now commits what the replica proposes, and
`TestRestoredSiteProposesTheRetentionOfItsBackupUntilAnOperatorConsents`.

**Cost.** Until that consent, devices are told the backup's retention, and one at its limit waits that long for a new list. A twin of 0.5.0 that
proposes first has the bug.
