# A slow read across sites stayed on a cut-off twin

**Found by:** an independent test of the [fix for short reads](client-read-across-sites-stays-on-cut-off-twin.md).

**Symptom:** A history query of 4 s still lacked a site that other twins served.

**Cause:** The other nodes had 0.3 s for their reply, whatever the request.

**Fix:** They get the call's own limit of silence, which is 5 s for history. That only moved the limit: a page that took longer
kept its partial reply. A read's duration says nothing about its node, so the client now waits for as long as the node
answers a cheap request for the missing site (`TestQueryBeyondTheTimeoutLeavesANodeThatLacksASite`). Comparisons were also
skipped for 5 s after any other; now only for sites that the last one found on no node.

**Cost:** While a site is down everywhere and a node is silent, the history queries that start in 5 s of every 10 s wait 5 s.

**Test:** `TestSlowQueryLeavesANodeThatLacksASite`.
