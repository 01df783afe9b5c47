# A crash loop was taken for a rollback

**Found by.** An independent test of the core.

**Symptom.** A device was killed while its registration was in flight, and started 20 times in an outage. The downtime
read `lost`.

**Cause.** The list of earlier starts dropped the one that shore had accepted.

**Fix.** A start records that it sends a registration. One that has sent none does not displace another from a full
list.

Simulated loops of 100 starts still overflowed the list. So an acceptance is written at once, and shore continues a
lineage past an omitted start that has no segment, whose positions no row uses.

**Tests.** `TestOmittedStartWithoutASegmentIsNoRollback`, `TestAcceptanceSurvivesAKillBeforeTheNextSync`, `TestEarlierBootsKeepAStartWhoseRegistrationGotNoAnswer`.
