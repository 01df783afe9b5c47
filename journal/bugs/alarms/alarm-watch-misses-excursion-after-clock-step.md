# A watch stayed false through readings with refused timestamps

**Found by:** an independent test of alarms and protection.

**Symptom:** A source's clock stepped back by 1 s, and the next five readings exceeded the threshold. The watch sent no
event.

**Cause:** The device stated a skip only after a future timestamp, not after a backward or repeated one or a correction.

**Fix:** The frame with the channel's next live sample [names the channel](../rows/audit-other-channel-blocks-on-delay.md),
whatever the cause. The watch reports it as undetermined before that sample, and subscribers get `FollowsInterruption`.
An exact copy of the last sample hides nothing, and is not named.

**Options:** Stating a skip for every refusal is one line, but would make the watches of all channels in the lane
undetermined, and backfill would repeat their frames.

**Test:** `TestWatchIsUndeterminedAcrossRefusedSamplesOfItsOwnChannel` and
`TestFramesNameOnlyTheChannelWithARefusedSample`.

**Cost:** A source that gives different readings one timestamp makes its watches undetermined once per timestamp.
