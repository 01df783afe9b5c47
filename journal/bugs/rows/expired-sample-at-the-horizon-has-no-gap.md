# A sample that had expired directly before the horizon was in no gap

**Found by:** the author of [the earlier fix](../history/expired-sample-between-close-late-ones-has-no-gap.md), as its limit. All data is simulated.

**Symptom:** A late sample 100 ms before the horizon held until the next one, 20 ms after it, although a live one between them had expired.

**Cause:** The time between two samples had at most one gap, which ended at the later one. A gap after the horizon would have been false, so there was none.

**Fix:** That time can have a second gap, which ends at the horizon. Samples and windows both use it. The time after it is complete, and has no weight.

**Test:** `TestExpiredSampleDirectlyBeforeTheHorizonIsInAGap`.

**Cost:** None.
