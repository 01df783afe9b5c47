# The Sparkplug host got no backfill of a failed turbine

**Found by.** An independent test of the clients and connectors.

**Symptom.** The host lacked all 150 samples that led up to the failure.

**Cause.** Only a fresh device was born, and only a live sample ended a missed range.

**Fix.** A stale device's undelivered samples become a missed range. The backfiller publishes its `DBIRTH` with quality
500, the samples and a `DDEATH`.

That alone left a second case, on real processes: a device that restarts during a link outage and then reads nothing has
samples in history after its live value, and the host lacked 100 of 100. The backfiller now searches the history of
stale, connected devices for such samples. It does not search for one silent channel of a fresh device, whose samples
follow with its next reading.

**Test.** `TestStaleDeviceIsBornForItsBackfill` and `TestSamplesAfterTheLastLiveOneAreBackfilled` fail without the fix.
The reproduction on real processes gives the right result.

**Cost.** A stale device can be born for a moment, at most every 10 s.
