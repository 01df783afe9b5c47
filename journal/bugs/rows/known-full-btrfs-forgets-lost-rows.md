# Rows that a full Btrfs disk refused read no_data

**Found by.** A review of documented caveats.

**Symptom.** 251 refused rows were in no `lost` gap after a restart, and were not counted.

**Cause.** The end mark is overwritten in place, which needs free space under copy-on-write.

**Fix.** On Btrfs the mark is one whole block with the flag `FS_NOCOW_FL`. A first attempt failed because `Open`
truncated a mark without records to 128 bytes again.

**Tests.** `TestOpenKeepsTheBlockOfAnEmptyEndMark`. The reproduction needs root and a loop device.

**Cost and limits.** On ZFS, or after a Btrfs snapshot, such rows are an `uncertain` gap with the reason `no_data`.
