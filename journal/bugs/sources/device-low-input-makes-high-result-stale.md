# A result waited for an input that it did not need

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-low-input-makes-high-result-stale`).

**Symptom:** `speed > 1800 or temperature > 90` was stale in 43% of reads while `speed` decided it, and a crash lost 7 s
of such results (`device-crash-loses-waiting-computed-results`). The pairing by timestamps had introduced both.

**Cause:** Each result waited for every input that was due.

**Fix:** A scan is first evaluated without the awaited inputs, and is written if that is good. Earlier scans then wait
for at most half the result's stale limit.

**Test:** `TestResultThatOneInputDecidesDoesNotWaitForAnother`.

**Cost:** A result that needs the late input, or has a rate or a mean, is still as late as that input, and a crash loses
it meanwhile.
