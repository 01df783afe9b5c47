# Only the first file of dead letters gave computed results

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-many-dead-letters-skip-results`).

**Symptom:** Of 9,000 postponed scans, 2,050 had a result.

**Cause:** The live message that released them waited for one file.

**Fix:** It waits for all, for up to 5 s, so that the broker's queue does not overflow.

**Test:** `TestAllFilesOfDeadLettersPrecedeTheMessageThatReleasesThem`.

**Cost:** Live values can be stale for that time, once.
