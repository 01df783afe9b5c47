# A restore hid the lost readings of a removed device

**Found by.** An independent test of backup and restore.

**Symptom.** 30 saved readings that the backup lacked read `no_data`.

**Cause.** Only a device reports what a restore has discarded, and a removed one never registers.

**Fix.** Until a device registers after a restore, the time from its last sample to the restore is an `uncertain` gap.
It is `lost` if the device is removed.

**Tests.** `TestTimeBeforeARestoreIsUncertainUntilItsDeviceRegisters`.
