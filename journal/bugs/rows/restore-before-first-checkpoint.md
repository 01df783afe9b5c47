# A restore to before a device's first checkpoint leaves evicted rows in no gap

**Found by.** A build that withholds each spool's first checkpoint, as a lost packet does for a while. Dense seed 86000077 then
failed in 12 of 12 timings. No unmodified run has hit the window, which is about one round trip per installation.

**Symptom.** Rows that were saved after the backup, and that the spool had evicted, read as `no_data`.

**Cause.** Without a checkpoint, shore gave the device only a time, as it does for a backup of the first release. The spool had
reported the time from there on as lost, and stopped doing so when losses became ranges of rows. Its next checkpoint settled the rows.

**Fix.** A device with a ledger gets no time, so it offers all rows, and shore keeps those that are saved. For the time of an earlier
release, the spool reports the evicted extents that end after it.

**Tests.** `TestRollbackBeforeTheFirstCheckpointClaimsNoRow`, `TestCheckpointWithOnlyATimeLosesTheEvictedRowsAfterIt`. The modified
build passes all 12 timings.

**Cost and limits.** The device's count of lost rows then includes evicted ones that the backup has.
