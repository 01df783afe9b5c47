# One diverged frame in 65,536 was served

**Found by:** a review of the documented limits.

**Symptom:** A frame from a corrupted predictor passed its checksum with a probability of 2^-16, and was served and
saved as right.

**Cause:** The digest and the shared checksum had 16 bits.

**Fix:** Both have 32. A flag in the keyframe and a marker in the block tell the two sizes apart, so stored frames, log
entries and deferred blocks of earlier releases still decode.

**Test:** `TestNoFrameOfManyDivergedDecodersPasses` and `TestSegmentWithShortChecksumsDecodes`.

**Options and cost:** A stored or unshared frame has 2 bytes more, and a block that shares its checksum 21 bits. With
600 simulated devices, a collapse from 4,000 to 260 kbps finds more bytes in flight: `high` lagged 2.1 to 2.8 s, flagged
stale, on 4 of 8 seeds, and on none before. That has [its own entry](../link/collapse-repairs-single-row-frames.md). Two
weaknesses of the allocator also showed, and are fixed: it discounted a lasting underestimate of frame sizes, and chose
short frames for a rate that late ticks could not send. Subtracting the shared checksum from the expected sizes, and
dropping the tolerance of the criteria, did not help.
