# The repeat filter read the whole spool for each line

**Found by:** an independent test of the fix for [repeats in changed rows](../sources/known-repeated-file-after-other-channel-edit.md),
which had caused it. No release has it.

**Symptom:** A source repeats constant tags with their old timestamps. After a reload, with 200,000 lines in the spool, the
device used a whole core and every value was stale.

**Cause:** Every spool file covered the old timestamp, so each was loaded for one row and dropped for the next.

**Fix:** A comparison may read 16 times a full row's size on average, and 8 MiB at once. Beyond that, only digests decide,
which can repeat a reading but not lose one.

**Test:** `TestAlternatingOldTimestampsDoNotReadTheSpoolForEachRow`.
