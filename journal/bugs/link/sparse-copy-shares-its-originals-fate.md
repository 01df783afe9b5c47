# A sparse link's copy was lost with its original

**Found by:** a fleet at full size, whose median site was blind at times without a fault.

**Symptom:** Behind 300 ms of delay, tags of 1 Hz were stale for about 0.5 s after each burst of loss, and after the failure of the replica
that received the blocks.

**Cause:** The only copy went with the next packet to the same replica, and no repair can be on time.

**Fix:** After a burst, copies follow one, two and four packets later. Some packets go to another replica.
[Copies on a sparse link](../../decisions/sparse-copies.md) has the options and the costs.

**Tests:** `TestP2SparseLinkHidesTheLossOfAnyZone` and `TestP2SparseLinkOutlastsBurstsOfLoss`.
