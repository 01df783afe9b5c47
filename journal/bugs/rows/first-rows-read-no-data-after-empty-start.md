# A device's first rows read as `no_data` after all twins had lost their disks

**Found by.** An independent audit of recorded replies under faults, on real processes with simulated readings.

**Symptom.** For up to 4 s after a channel's first live sample, the rows that waited for the refill read `no_data`. If
the spool had evicted them, the first reading of a channel whose timestamps trail by 7 ms read `no_data` for good.

**Cause.** Only a checkpoint dated the rows before the first sample, and a live frame can overtake it. The spool took
the time of its first row for the earliest.

**Fix.** Until the checkpoint arrives, all time before the first sample is pending. The spool's origin is the earliest
accepted time of its first file.

**Tests.** `TestRowsBeforeTheFirstLiveSampleArePending`, `TestLossOfTheFirstRowsCoversAChannelWithEarlierTimestamps`.
