# A good result mixed two scans of punctual on-change inputs

**Found by:** an independent, model-made test of the connectors, on simulated data (`clients-computed-result-ignores-sample-of-its-own-time`). No release has it.

**Symptom:** With changes on a scan of 100 ms, about 1% of the results paired one input's new sample with the other's previous one, and raised a false alarm. A slow Modbus gateway gave up to 20%.

**Cause:** Two samples 100 ms apart counted as one scan whenever their spacings happened to be regular. The scan got the later time, and ignored the first input's next sample at that time.

**Fix:** Each step, with the wrong results of `a - b` in 1,500 simulated runs of 160 scans:

| Rule | Written as rows | Tag by tag |
| --- | --- | --- |
| Before | 197 | 274 |
| A scan ends before any input's second sample. | 0 | 127 |
| Its samples are less than half of each input's shortest recent spacing apart. | 0 | 2 |

The rest came before an input had shown that spacing. So a result is only held if an earlier member can still have a second sample, which then disputes it. None of 12,000 runs
with scans of 50 to 200 ms then had a wrong result. Holding every such result would leave no good one to inputs with a timestamp per tag, so those within 25 ms or in lockstep are exempt.

**Test:** `TestNoResultOfPunctualChangesContradictsTheOracle`, `TestSecondSampleWithinAScanDisputesItsResult`, `TestChangesThatAreAKnownSpacingApartAreSeparateScans`.

**Cost:** More results are held: 519 of 3,375 in an import whose timestamps have a jitter of 0.6 s. The second rule had [a bug of its own](fixes6-one-extra-sample-splits-scans.md).
