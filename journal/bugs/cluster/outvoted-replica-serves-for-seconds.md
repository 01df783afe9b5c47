# An outvoted replica served for seconds

Superseded by [Verifying each entry with a peer](../../decisions/output-verification.md).

**Found by:** a review of [the comparison of replicas](replicas-disagree-about-a-frame.md).

**Symptom:** A replica that had applied an entry differently from both peers kept serving for up to 3.3 s of simulated time.

**Cause:** A digest was taken every 32nd entry, and an idle site makes ten entries a second. The two peers' digests also
counted only while both were the newest, and this replica had already reached them.

**Fix:** A digest is taken every 125 ms of cluster time. A replica keeps its peers' last 40, and compares when one arrives.

**Test:** `TestOutvotedReplicaStopsServingAtItsPeersNextReports`: 64 to 263 ms in nine runs, against 111 to 3,291 ms.

**Cost:** None on the network. The rest of the window is [open](../../open/cluster.md).
