# One old sample held up its device's Sparkplug backfill

**Found by.** An independent test of the clients and connectors.

**Symptom.** With one metric a year old, the host got no backfill of the device's other metrics.

**Cause.** The oldest range was read first, in windows of 60 s. A pending gap of one channel likewise held up all.

**Fix.** The window doubles over sparse history, and ends where dense history begins. A pending gap defers only its
own channel.

**Test.** `TestRangeOfAYearDoesNotBlockBackfill` and `TestPendingGapDoesNotBlockOtherChannels` fail without the fix. The
reproduction on real processes gives the right result.
