# An input that skipped its `interval` made a result stale

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-unchanged-input-makes-result-stale`).

**Symptom:** A `high` result was stale in 60% of reads, beside a fresh input that came every 7 s with an `interval` of 1
s. Awaiting inputs by their interval had introduced that.

**Cause:** Such an input was awaited for its whole lag limit.

**Fix:** Unless it has been late before, it is awaited for half the result's stale limit, and then counts with its
newest sample.

**Test:** `TestInputThatOmitsAnUnchangedValueMakesNoResultStale`.

**Cost:** Its first delay beyond that gives results from its previous value.
