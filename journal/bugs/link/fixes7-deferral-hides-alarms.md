# Deferred frames hid alarms for as long as their lane's storm lasted

**Found by:** an independent, model-made test of the fixes. The reproduction is `fixes7-deferral-hides-alarms`. No release had it.

**Symptom:** After a source's stall of 16 s, five of eight trips were raised, and the other three read `normal` on a fresh lane.

**Cause:** [A fix for imports](../../decisions/late-frames.md#deferring-the-lane) let other lanes precede a burst that needed 25 s. Its device gave up after 30 s, and the lane's own storm kept backfill from running.

**Fix:** That fix is undone.

**Tests:** `TestBurstThatStartsItsLanesOwnOverloadKeepsItsPosition`. `TestImportKeepsItsPositionInAnOverload` and `TestBurstAfterTheStallOfAnOverloadingLaneKeepsItsPosition` cover other onsets.

**Cost:** An import makes other devices stale again.
