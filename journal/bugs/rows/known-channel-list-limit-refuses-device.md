# A device was refused after 256 edits of its channel list

**Found by:** a test of the documented limits, on real processes.

**Symptom:** After 256 edits of a bound, `apply` accepted another, and shore refused the device.

**Cause:** Lists were limited to 256, and are never deleted.

**Fix:** [The limit](../sources/known-source-types-exhaust-channel-lists.md) now allows 13,108 lists of 80 channels, or daily
edits for 35 years. Expired lists still count, so a device with 4,096 channels still gets only 256.

**Options:** Deleting a list needs replicas to agree on retention, and stored rollups name the first list with an equal
definition. That was not built.

**Test:** `TestSamplesKeepTheirUnitsThrough300ChannelLists`.
