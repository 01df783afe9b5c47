# Network jitter gave the constant tags of a punctual OPC UA server gaps

**Found by:** an independent test of [an earlier fix](source-opcua-value-held-over-missed-scan.md), which caused it.

**Symptom:** With responses that took 0 to 250 ms, a constant tag had 34 gaps that covered 17 of 50 s.

**Cause:** Each late publish counted as a pause in the server's sampling. But a server publishes only when it has a
request, and the device sends one after each response.

**Fix:** A delay counts from the sending of its request. A delayed request still looks like a stall, so a scan also counts as
sampled if a tag that changes in each scan has a sample in it and in the previous one. A tag with a pending change is still
not held across any delay.

**Test:** `TestSampledConstantIsHeldWhileTheNetworkDelaysPublishes`. The reproduction has no gap, nor has it with the
jitter on the requests, or without its moving tag.

**Cost and limit:** None measured. Jitter on the requests still leaves gaps if no tag changes in each scan.
