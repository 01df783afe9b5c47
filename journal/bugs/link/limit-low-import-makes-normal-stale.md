# One device's import made the `normal` and `low` streams of all others stale

**Found by:** an independent, model-made test of the limits. The reproduction is `limit-low-import-makes-normal-stale`.

**Symptom:** 5,000 rows in 80 exact channels made ten other devices stale for 11 to 22 s on 64 kbps.

**Cause:** Frames left in the order of their arrival, and no lane was requested while the import was queued.

**Fix:** A lane of `normal` or `low` whose frames are late in any order [follows the others](../../decisions/late-frames.md#deferring-the-lane), while the site could backfill. The reproduction now has 0 s.

**Tests:** `TestImportOfOneDeviceKeepsTheOthersFresh`, and for the conditions `TestImportKeepsItsPositionInAnOverload` and `TestBurstAfterTheStallOfAnOverloadingLaneKeepsItsPosition`.

**Cost:** The importing lane is stale for longer, and more of its rows arrive as backfill.
