# Constants had no value at a round trip of 80 ms

An independent test of the connectors put 80 ms between the device and node-opcua. A constant had no sample in 28 s, and
nothing was logged.

**Cause.** The server's state was read between two Publish requests, and the resulting distance of the responses counted
as a stall. Each stall discarded all held samples that were waiting for evidence.

**Fix.** Reads run beside the Publish requests, and the fastest of the last eight gives the round trip, which does not
count as a stall. A delay of up to 500 ms postpones held samples, and discards only those before a change of a sampled
tag. The constant then had 279 samples.

**Test.** `TestConstantIsHeldAtAnyRoundTrip`.

**Cost.** None is known.
