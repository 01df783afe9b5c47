# One extra sample made results mix two scans for the next hundred

**Found by:** an independent, model-made test of [a fix](clients-computed-result-ignores-sample-of-its-own-time.md), on simulated data (`fixes6-one-extra-sample-splits-scans`).

**Symptom:** Two tags of 1 Hz were 100 ms apart. After one message came again 3 ms later, each scan had a good result with the other tag's former value.

**Cause:** That spacing became the input's shortest, which limits the spread of a scan, and grew by only a 64th per sample.

**Fix:** A spacing below 10 ms does not count, and three steady ones replace the shortest. The 12,000 simulated runs of on-change inputs still have no wrong result.

That left 3 to 7 such results per extra sample. So a spread that most recent scans had now joins samples whatever their spacings are, and a result is held if an input's
next sample may have belonged to its scan.

**Test:** `TestExtraSampleSplitsNoLaterScan`, `TestExtraSamplesGiveNoGoodResultOfTwoScans`.

**Cost:** About eight results after an extra sample are held, as are some more of on-change inputs. Extra samples before any two scans have been joined still give a good result for each timestamp.
