# A slow channel read `lost` among saved rows after a rollback

**Found by.** The simulation: `TestRandomFaults`, seed 7000313.

**Symptom.** A channel had a `lost` gap of 7 s between two consecutive samples.

**Cause.** The report of a rollback starts at the disk's last row, long before the first row that shore lacks. Its times
count unless they hold a sample, and a slow channel had none there.

**Fix.** The times of a report count only if it starts within the lane's lost range.

**Tests.** `TestSavedRowsOfALossReportGiveASlowChannelNoGap`, and the seed.
