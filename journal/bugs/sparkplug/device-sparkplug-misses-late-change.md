# A host missed the late change that had caused a dispute

**Found by:** an independent, model-made test, on simulated data.

**Symptom:** The host got the disputed samples again, and never the change.

**Cause:** The dispute is live, and the change follows as backfill. The publisher read the range in between, when history had
neither the change nor a gap.

**Fix:** Until a measured sample has turned up between the start of a dispute and its first disputed sample, the publisher
reads that range again, at doubling delays of up to 10 minutes, for 72 hours.

**Test:** `TestDisputedSamplesAreSentAgainAsBad`.

**Cost:** The disputes of a computed channel have no such sample, and cost those queries, for at most 256 per metric.
