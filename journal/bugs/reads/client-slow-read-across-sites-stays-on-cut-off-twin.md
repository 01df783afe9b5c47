# A slow read across sites stayed on a cut-off twin

**Found by:** an independent test of the [fix for short reads](client-read-across-sites-stays-on-cut-off-twin.md).

**Symptom:** A history query of 4 s still lacked a site that other twins served.

**Cause:** The other nodes had 0.3 s for their reply, whatever the request.

**Fix:** They get the call's own limit of silence, which is 5 s for history. A page that takes longer keeps its partial reply,
which names the missing site, so the reproduction still failed on a busy machine. That part is open
(`TestQueryBeyondTheTimeoutLeavesANodeThatLacksASite`).

**Cost:** While a site is down everywhere and a node is silent, a history query waits 5 s once per 10 s.

**Test:** `TestSlowQueryLeavesANodeThatLacksASite`.
