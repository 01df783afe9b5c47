# Rejected frames hid alarms for as long as an overload lasted

**Found by:** two independent, model-made tests of the fixes. The reproductions are `fixes-abandoned-frames-hide-crossing` and `fixes4-abandoned-frames-hide-exact-trip`. No release had it.

**Symptom:** After a fade, or a source's stall on an overloaded site, 0 to 3 of 8 excursions were raised, on fresh streams.

**Cause:** [A fix for imports](../../decisions/late-frames.md) left large frames to backfill, which does not run while a lane is degraded. Decimation would have sent their events.

**Fix:** That fix is undone. Keeping only the frames of devices with guards still hid the rules of exact channels, which have none.

**Test:** `TestLargeFrameIsDeliveredWithoutANewSegment`.

**Cost:** An import makes other devices stale again.
