# Batches that were rarely separate still mixed scans

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-batches-mix-scans-with-longer-interval`).

**Symptom:** With an `interval` as long as the batch, each separate pair of batches gave wrong results.

**Cause:** Such an input was awaited only shortly after it had been out of order.

**Fix:** A regular input whose last samples came in a batch is awaited until its timeout after that batch. It then
counts as resting.

**Test:** `TestBatchesThatAreRarelySeparateArePaired`.

**Cost:** If it does come to rest at the end of a batch, results pause once.
