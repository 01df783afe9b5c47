# Rows lost just after a change of priority lay in no gap

**Found by.** Independent test of the operator's tools.

**Symptom.** A reload on a full disk moved a channel to a lane that had been empty, and lost its first rows. The channel
had a false `lost` gap up to 500 ms earlier, and none at the loss. Other channels had a false gap of one interval at the
reload.

**Cause.** The lost range of a channel that joins a lane starts at its live value, and ended at the next sample, which
backfill of the former lane then brought. Separately, the empty range between two starts counted as lost if a backfill
frame overtook the report of a later loss.

**Fix.** Samples do not end the range of a channel that has joined the lane; its last distance and any unusual one are
gaps. The range at a clean restart that continues the indexes is lost only if a report says so.

**Tests.** `TestLostRowOfAMovedChannelFollowsTheBackfillOfItsFormerLane` and
`TestLossOfADeliveredFirstRowLeavesNoGapAtACleanRestart`.

**Cost and limits.** A moved channel without an interval still has a false gap of one sample distance if the only lost
row had reached shore as a resumed sample.
