# Draining twins behind address translation cut the site off

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** All values were stale while three new twins copied the site.

**Cause:** `apply` gave gateways the `link_address` of the planned replicas only, so they dialed the drained
voters at their untranslated addresses.

**Fix:** A gateway's file also lists each drained twin that has a `link_address`.

**Test:** `TestGatewayKeepsTheLinkAddressOfADrainedTwin`.
