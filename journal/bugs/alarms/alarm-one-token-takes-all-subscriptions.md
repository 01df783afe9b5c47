# One token could take every subscription of a node

**Found by.** An independent test of alarms.

**Symptom.** With two sites, a read token held 6,144 subscriptions, and a protection job was refused.

**Cause.** No limit covered a token across sites.

**Fix.** A token leaves as many of the node's slots as it does of one site's. This also covers history streams and
scans.

**Tests.** `TestOneTokenLeavesHistoryStreamsOnEverySite`.
