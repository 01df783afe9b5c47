# Rows that only a newer copy of a disk had counted as saved

**Found by.** A design review, and alarm seeds 200050 and 509063.

**Symptom.** A disk was rolled back, and the newer copy returned with unsent rows. They raised no alarm, and those with
estimated times were hidden as repeats.

**Cause.** Positions that a checkpoint had passed counted as saved, including those after the older copy's last row.

**Fix.** The ledger records the positions after the end of each start as unreported. An alarm keeps its gap open where
the next start uses indexes again, as it does for a replaced spool.

**Tests.** `TestRowThatOnlyANewerCopyOfTheDiskHasIsNoRepeat`, `TestAlarmsCoverTheRowsOfANewerDiskCopyThatReturns`.

**Cost and limits.** A power loss that takes sent rows leaves one more span per alarm, up to 16. The two seeds still
fail for another reason; see [open/rows.md](../../open/rows.md).
