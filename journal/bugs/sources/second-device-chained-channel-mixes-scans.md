# A computed channel that read another mixed scans

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-chained-channel-mixes-scans`).

**Symptom:** `voltage * current`, with `current` computed, was wrong in 70 of 150 results. Writing decided results at
once had introduced that.

**Cause:** Without an awaited input, the old result of a channel that depends on it still counted.

**Fix:** Such a result has no data wherever its input has none for that reason.

**Test:** `TestResultsEqualTheReferenceInAnyOrderOfArrival` has such a chain.

**Cost:** None.
