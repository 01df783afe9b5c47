# Late rows in the range of a lost file of rollups expired without statistics

**Found by.** A model-made test, which stood in the README as an expected failure.

**Symptom.** All copies of a file were lost, a minute of rows arrived in its range, and the file returned after `retention`. The window had 2,400 of 3,000 samples.
A dispute of that range was forgotten in the same way.

**Cause.** A round that fails only on a lost file lets the horizon move on, so that the disks do not fill.

**Fix.** Those rows are [preserved](../../decisions/lost-files.md) until the repaired file has been written again.

**Tests.** `TestLateRowsInTheRangeOfALostFileHaveStatisticsAfterItsRepair`, `TestDisputeInTheRangeOfALostFileAppliesAfterItsRepair`,
`TestFullDiskReleasesTheLateRowsOfALostFile`.

**Cost.** Their files of frames stay while the file is lost. Each listing of spans has one more seek. 0.5.0 ignores the new keys, and expires the rows as before.
