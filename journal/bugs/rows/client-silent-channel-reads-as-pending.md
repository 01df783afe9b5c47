# After a rollout, a channel that was no longer sampled read as `pending`

**Found by.** A model-made test of [the fix that caused it](record-lost-downlink-reads-as-no-data.md). The reproduction was
`client-silent-channel-reads-as-pending`.

**Cause.** A rollout starts a new segment of `high`. If that lane is slow, the segment has one frame for a long time, as a one-way frame's has.

**Fix.** That frame has no row, and a one-way frame always has one, so the rule now asks for a row. It needs no mark on the frames, and no capability.

**Test.** `TestEmptyFirstFrameOfHighMakesNoSilentChannelPending`. The reproduction then read `no_data`.

**Cost.** None. If a `high` sample falls into the rollout's round trip, the gap is still `pending` until the next one, which a `pending` gap may be.
