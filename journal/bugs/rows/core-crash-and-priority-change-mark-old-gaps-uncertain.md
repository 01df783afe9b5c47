# A crash between two changes of priority made old gaps uncertain

**Found by.** Independent test of [an earlier fix](destroyed-first-rows-read-no-data.md), which caused it.

**Symptom.** A silent channel moved to another lane, and left it after a crash. All of its earlier gaps read
`uncertain`.

**Cause.** The mark before a channel's first sample in a lane had no start, although the channel had history in another
lane.

**Fix.** It starts at the lane's last sample, or else at the previous checkpoint.

**Tests.** `TestCrashOfAChannelThatLeavesALaneKeepsEarlierGapsCertain`.

**Cost and limits.** A checkpoint has the time of its spool file's first row, so the mark can start that early.
