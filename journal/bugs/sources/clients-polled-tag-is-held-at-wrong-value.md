# A polled OPC UA tag was held at a value that the server no longer had

**Found by:** an independent, model-made test of connectors, on a simulated server. 0.5.0 has it from 120 ms of round trip on, and the checks of units had halved that.

**Symptom.** A server without subscriptions was 60 ms away, and its counter rose at 10 Hz. About 30% of the samples in history were held, good, and had the previous poll's value.

**Cause.** A pending change counts as evidence that the former value lasted until 1.5 sampling intervals before it. A polled item stated `interval` as its sampling interval,
but its polls were two or three scans apart.

**Fix.** A polled change carries the time since the previous poll as its uncertainty, so nothing is held after that poll unless a Read has confirmed it first. At 60, 120 and 250 ms no sample
is wrong. The cost is a `no_data` gap before a change on a server that is too far away to be polled in each scan.

**Test.** `TestPolledValueIsNotHeldUntilTheNextPoll`; the reproduction is `clients-polled-tag-is-held-at-wrong-value`.
