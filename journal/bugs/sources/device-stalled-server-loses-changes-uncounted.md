# Changes that a stalled server dropped were not counted

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-stalled-server-loses-changes-uncounted`).

**Symptom:** After a pause of 2 s, 190 of 200 changes were missing, and `sourceLosses` was 0.

**Cause:** A server that samples folds such changes into the last, without an overflow bit.

**Fix:** A response that the server has kept too long marks a stall. It counts as one loss if a tag that was changing
regularly has no change in most of it.

**Test:** `TestStallCountsAsALossOnlyIfChangesAreMissing`.

**Cost:** None. No client can recover the changes.
