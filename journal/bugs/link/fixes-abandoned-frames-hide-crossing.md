# Rejected frames hid threshold crossings for as long as an overload lasted

**Found by:** an independent, model-made test of the fixes. The reproduction is `fixes-abandoned-frames-hide-crossing`. No release had it.

**Symptom:** After a fade, or a source's stall on an overloaded site, 1 to 3 of 8 excursions were raised, on fresh streams.

**Cause:** [The fix for imports](../../decisions/late-frames.md) left large frames to backfill, which does not run while a lane is degraded. Decimation would have sent their crossings.

**Fix:** Frames stay if their device has a guard, if the link has faded, if lanes have been degraded for 10 s, if backfill is stopped, or if they fit the lag limit. Both cases raise all 8 again.

**Test:** `TestFramesStayIfTheirEventsCouldWaitForBackfill`.

**Cost:** In those cases an import still makes other devices stale. On a device without guards, a change of quality or of an exact channel in rejected frames waits for backfill.
