# A lost file of rollups erased the statistics of other ranges

**Found by.** An independent, model-made test of the fixes to history. The reproduction is
`storage-lost-rollup-file-erases-later-statistics`.

**Symptom.** With the first window's file lost, the last window of the same two hours had no statistics after
`retention`, even once the file was repaired.

**Cause.** The last part of a range is first sealed into the longer file, and that write failed on the lost one. So did
the write of a neighbouring range, which reads a margin. Such a round counts as complete, so the rows expired.

**Fix.** No range that covers a lost file is due, so its other parts get shorter files. Sealing ignores a lost file in
its margins.

**Still open.** Late rows within the lost file's own range expire without statistics unless it is repaired in time.
Holding the horizon for them would stop the site's expiry until its disk is full, since a lost file may never return.

**Test.** `TestLostFileOfRollupsCostsNoStatisticsOfOtherRanges`.

**Cost.** Up to 42 more files while one is lost.
