# A resting input stopped a computed channel for 10 s

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-resting-input-stalls-result`).

**Symptom:** With five scans per message, each ramp of an on-change input ended in 10 s without a result. Awaiting
batched inputs had introduced that.

**Cause:** Such an input was awaited for its whole lag limit.

**Fix:** A scan waits for it for a quarter of the result's stale limit.

**Test:** `TestInputThatRestsAfterABatchDelaysResultsOnlyBriefly`.

**Cost:** If such an input's batch is later than that for the first time, results use its previous value.
