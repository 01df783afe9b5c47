# A backlog of batched messages stalled the device

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-batched-backlog-stalls-device`).

**Symptom:** 900 tables of 300 rows took over 1.2 GiB, and reached row 13,000 in 140 s. They now take 4 s and 177 MiB, and ten times as many
51 s and 183 MiB, in one run each on a busy machine.

**Cause:** All waiting messages were decoded at once, and each scan shifted each tag's whole queue.

**Fix:** A queue's head is removed in constant time, 256 KiB of payloads are decoded at once, and 16 MiB wait in the
client.

**Test:** `TestBacklogIsDecodedInBatches`, `TestQueueIsLimitedInBytes`.

**Cost:** None.
