# One batch per topic made a computed channel wrong

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-batched-topics-mix-scans-in-computed-channel`).

**Symptom:** The difference of two equal channels was wrong in about 95% of its samples.

**Cause:** A sample was paired with the other input's newest to have arrived.

**Fix:** Inputs are paired by their timestamps, and a result waits for a sample that is due. [The
decision](../../decisions/computed-channels.md#pairing-by-timestamps) has the options.

**Test:** `TestResultsEqualTheReferenceInAnyOrderOfArrival` compares 300 generated deliveries with a plain reference,
after their first 30 scans. `TestBatchesArePairedFromTheFirstScan` covers the start, and
`TestInputThatStallsBeyondItsTimeoutGivesNoWrongResult` a stall.

**Cost:** A result is as late as its latest input. When a regular input stops, results pause until it is stale, and its
last value no longer counts meanwhile. A crash loses the results that wait.
