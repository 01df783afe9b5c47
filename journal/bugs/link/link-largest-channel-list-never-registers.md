# A channel list within every limit could not register

**Found by:** an independent test of the link.

**Symptom:** With 4,096 names and units of 128 bytes, the gateway closed the connection every second.

**Cause:** A list is uploaded as one message of at most 1 MiB, and nothing checked its size.

**Fix:** `init`, `apply` and a device refuse such a list, and name the limit. A spool that holds one still opens.

**Test:** `TestLargestAcceptedChannelListFitsOneMessage`.
