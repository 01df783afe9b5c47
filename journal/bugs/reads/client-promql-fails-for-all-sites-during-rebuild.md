# PromQL failed for all sites while its twin rebuilt one

**Found by:** an independent test of the clients. It came with the
[failover of reads across sites](client-read-across-sites-does-not-fail-over.md).

**Symptom:** While a replaced twin copied one of two sites, its PromQL queries across sites gave status 503.

**Cause:** The listing of streams spans sites, so a peer answered it. Each read after it names one site, and the twin left the
failover to its client, which is a worker that has no other twin.

**Fix:** Every read of a PromQL worker goes to a ready peer.

**Test:** `TestQueryGetsARebuildingSiteFromItsPeer`.
