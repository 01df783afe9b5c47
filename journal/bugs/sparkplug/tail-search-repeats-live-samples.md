# The search for tails sent live samples again as historical ones

**Found by:** CI, in which `TestPauseOfTheSourceDelaysNoBackfill` failed once on a busy machine. It has no reproduction of its own.

**Symptom:** The host got nine samples live, and then again as historical ones.

**Cause:** `findTail` reads the history of a device that is not born yet, and took every sample after the last one that the subscription had delivered for one that no live message would bring.
History can be ahead of the subscription.

**Fix:** A search that finds samples also reads the live values. A channel whose live value is no older has no tail.

**Test:** `TestHistoryAheadOfTheSubscriptionIsNoTail`, which holds the subscription back.

**Cost:** One more read for each search that finds samples.
