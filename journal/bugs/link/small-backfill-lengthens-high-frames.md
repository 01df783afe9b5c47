# A small backfill lengthened every `high` frame

**Found by:** a simulation of the required divergence: 300 in one minute of a storm, with 600 turbines on 4 Mbps.

**Symptom:** In two seeds, `high` was fresh for 99.93 and 99.89% of the time, and lagged by up to 2.6 and 3.9 s, flagged.
Demand was under half of the link.

**Cause:** Each divergence leaves a few rows to backfill. Any pending sample counted as a backfill that waits for the
link, so the site's `high` interval rose to 712 ms. A diverged lane then had no time left to recover.

**Fix:** Live frames grow only if the pending samples need more of the spare capacity than one backfill window of 500 ms.
`high` is now fresh for 99.994 and 99.998%.

**Test:** `TestP2SmallBackfillDoesNotLengthenLiveFrames`.

**Limits:** The worst lag is still 2.6 s; see [the open points](../../open/link.md).
