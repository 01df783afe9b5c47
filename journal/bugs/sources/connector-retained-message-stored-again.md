# With a time resolution, a repeated retained message was stored as a new reading

**Found by:** an independent test of the connectors.

**Symptom:** After a reload, five readings gave six samples. The last was there twice, 3 ms apart.

**Cause:** The resolution moves a timestamp by an amount that depends on the preceding rows, and repeats were recognized
afterwards.

**Fix:** Before assembly, a change is skipped if it equals the channel's previous one, or if an earlier session has only
that value within the resolution and half an interval of its timestamp. History then has the reading as the resolution
promises it.

**Other options:** Rounding to a fixed grid would be repeatable, but splits every scan that lies on a boundary. A first
version skipped a change if any earlier sample in range was equal. That loses a value that returns, as in 1, 2, 1.

**Tests:** `TestRepeatsAreSkippedBeforeTheResolutionMovesThem`, `TestMovedSampleIsFoundWithinItsTolerance`.
