# A loss in a channel's former lane turned a planned stop into a lost gap

**Found by.** An independent audit of recorded replies under faults.

**Symptom.** A minute without writes read `lost` after a later overflow of the spool.

**Cause.** The lane's missing range applied its former channel list up to its next frame, however much later that was.

**Fix.** A former list ends at the start that registered the present one. A checkpoint past that start ends it without a
frame. A lane without frames has the first registered list, so a removed channel's losses are reported (seed 9400144).

**Tests.** `TestLossInAFormerLaneDoesNotConcernAChannelThatHadLeftIt`.
