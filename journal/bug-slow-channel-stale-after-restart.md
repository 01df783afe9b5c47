# A slow channel stayed stale after a restart in an outage

**Found by.** An independent test of devices; [the first fix](bug-edge-latest-sample-not-live-after-restart.md) only
flagged the old value.

**Symptom.** An hourly channel changed during an outage, and its device restarted. The value was stale for the rest of
the hour.

**Cause.** Backfill made no value live, because it does not state the age of its samples.

**Fix.** Shore makes an earlier start's sample live if it is fresh with 65 s added to its age. That covers the wall
clock error which a live frame would have stated.

**Tests.** `TestLatestSampleOfAnEarlierRunBecomesLiveIfItIsFresh`.

**Cost and limits.** A channel with an interval of up to a minute, or one that has changed its lane, still waits for its
next sample. So does a stream without a value, because an earlier epoch can have served a later one.
