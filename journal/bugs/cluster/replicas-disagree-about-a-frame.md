# Replicas that disagreed about a frame did so for good

Superseded by [Verifying each entry with a peer](../../decisions/output-verification.md).

**Found by:** a review of the journal (J13). A simulation once gave a device and one replica the same corruption.

**Symptom:** That replica saved frames that its peers rejected, and kept serving its own state and history.

**Cause:** A replica judges a frame with its own decoder, and never compared the result with its peers.

**Fix:** Every 32nd entry, each replica hashes its counts of saved frames and bytes, and its reports carry the newest
digest. A replica that both other voters contradict stops serving, hands over, and copies the site, as after an upgrade.

**Test:** `TestReplicaThatBothPeersContradictCopiesTheSite` and `TestOnePeerDoesNotOutvoteAReplica`.

**Options and cost:** A report grows by 11 bytes. The replica can still answer from its own state until the next digest,
up to 3 s on an idle site. Closing that window would make every apply wait for the network. A digest of the whole state
would cost a snapshot each time.
