# A restarted gateway forgot the twins that still held its site

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** All three twins were drained and their successors did not run yet. After a gateway's restart, every value
stayed stale.

**Cause:** A gateway keeps shore's placement in memory, and its file listed a drained twin only with a `link_address`.
Adding many twins can also move all of a site's replicas, without a drain.

**Fix:** The file lists every drained twin, and every planned twin that the site has been placed on.

**Test:** `TestGatewayKeepsADrainedTwinWithoutALinkAddress` and `TestGatewayKeepsTheTwinsThatRebalancingTakesItsSiteFrom`.

**Options and cost:** `state.yaml` gains the optional `former_replicas`. A gateway makes one more handshake per such twin
at a start and after an outage. Listing all twins would need no state, but would delay each recovery of a slow link.
