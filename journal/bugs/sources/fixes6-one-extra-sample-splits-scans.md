# One extra sample made results mix two scans for the next hundred

**Found by:** an independent, model-made test of [a fix](clients-computed-result-ignores-sample-of-its-own-time.md), on simulated data (`fixes6-one-extra-sample-splits-scans`).

**Symptom:** Two tags of 1 Hz were 100 ms apart. After one message came again 3 ms later, each scan had a good result with the other tag's former value.

**Cause:** That spacing became the input's shortest, which limits the spread of a scan, and grew by only a 64th per sample.

**Fix:** A spacing below 10 ms does not count, and three steady ones replace the shortest. The 12,000 simulated runs of on-change inputs still have no wrong result.

That left 3 to 7 such results per extra sample. So a spread that most recent scans had now joins samples whatever their spacings are, and a result is held if an input's
next sample may have belonged to its scan.

**Test:** `TestExtraSampleSplitsNoLaterScan`, `TestExtraSamplesGiveNoGoodResultOfTwoScans`.

**Cost:** About eight results after an extra sample are held, as are some more of on-change inputs. Extra samples before any two scans have been joined still give a good result for each timestamp.

## What the fix misses

An independent, model-made test of it found no more wrong results than in 0.5.0, but two kinds of missed alarm that 0.5.0 raises. Each was run twice.

| Input | Rule | Raises; with 0.5.0 |
| --- | --- | --- |
| Two cyclic tags 100 ms apart, with an extra sample in every 6th scan | `require_measured`, and an on delay of 3 s | 0 of 3; 3. The held results restart the delay. Without that option it has 3. |
| `b` follows `a` by 200 ms, in 8 regular scans and then irregularly | `a - b > 0.5` | 0; 11 or 12. The samples are joined, so the 200 ms between them have no result. |

The fix stays, because the bug before it was worse: good results with a value that the source never had. A tag that is stamped 200 ms late and one that really follows give the device
the same samples. `TestDifferenceOfAFollowerIsSeenOnceItsChangesAreIrregular` is the expected failure. Ending a steady spread once the spacings become irregular was not tried.
