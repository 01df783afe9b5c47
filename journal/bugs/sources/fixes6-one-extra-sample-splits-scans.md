# One extra sample made results mix two scans for the next hundred

**Found by:** an independent, model-made test of [a fix](clients-computed-result-ignores-sample-of-its-own-time.md), on simulated data (`fixes6-one-extra-sample-splits-scans`).

**Symptom:** Two tags of 1 Hz were 100 ms apart. After one message came again 3 ms later, each scan had a good result with the other tag's former value.

**Cause:** That spacing became the input's shortest, which limits the spread of a scan, and grew by only a 64th per sample.

**Fix:** A spacing below 10 ms does not count, and three steady ones replace the shortest. The 12,000 simulated runs of on-change inputs still have no wrong result.

**Test:** `TestExtraSampleSplitsNoLaterScan`.

**Cost:** Up to four scans after an extra sample still have a result for each timestamp.
