# A Sparkplug publisher that started during an outage backfilled none of it

**Found by.** An independent test of the clients and connectors.

**Symptom.** The host lacked every sample between the start of the publisher and its first `DBIRTH`.

**Cause.** A metric's coverage began with its first delivered sample.

**Fix.** It begins at the publisher's start, converted to the stream's clock by the age of the first sample seen.

**Test.** `TestSamplesBeforeTheFirstBirthAreBackfilled` and `TestSamplesBetweenTheStartAndTheFirstSnapshotAreBackfilled`
fail without the fix. The reproduction on real processes gives the right result.
