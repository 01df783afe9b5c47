# Automatic changes of type used up the channel lists

**Found by:** a test of the documented limits, on real processes.

**Symptom:** A device had 300 exact channels without a type, and each got its first fraction at another time. Shore
refused the device for good at the 256th.

**Cause:** Each change of type is a channel list, and a summary named its list in one byte.

**Fix:** The index has 16 bits. The limit is now the memory that the old one allowed in the worst case: 1,048,576
channels in all lists of a device.

**Options:** Deleting expired lists would not help, because every list has retained rows.

**Test:** `TestSamplesKeepTheirUnitsThrough300ChannelLists` and `TestChannelListsAreLimitedByTheirTotalSize`.

**Cost:** One byte per summary of a list after the 256th, and snapshot version 4.
