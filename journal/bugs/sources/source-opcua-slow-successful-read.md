# One slow Read made all held tags stale

**Found by:** a review of the journal and the documents.

**Symptom:** While the server took 4 s to read one node, every constant was stale.

**Cause:** All tags whose Read succeeds shared one request.

**Fix:** A slow request is halved into concurrent ones, which merge again after a minute without a slow Read. Halving
stops at four slow requests, so that a slow driver does not get ever more.

**Test:** `TestSlowReadIsIsolated`, `TestOPCUASlowReadDelaysNoOtherValue`.

**Cost:** up to 13 Reads are outstanding in place of 2. A neighbour is still stale for one slow Read per halving, and a
server that answers requests in turn gains nothing.
