# A crash loop was taken for a rollback

**Found by.** An independent test of the core.

**Symptom.** A device was killed while its registration was in flight, and started 20 times in an outage. The downtime
read `lost`.

**Cause.** The list of earlier starts dropped the one that shore had accepted.

**Fix.** A start records that it sends a registration. One that has sent none does not displace another from a full
list.

An acceptance is also written at once, which simulated crash loops of 100 starts showed to be needed.

**Tests.** `TestAcceptanceSurvivesAKillBeforeTheNextSync`, `TestEarlierBootsKeepAStartWhoseRegistrationGotNoAnswer`.
