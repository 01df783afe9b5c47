# A slow Modbus block stopped all channels for 11 s

**Found by:** an independent test of [the fix for silent addresses](source-modbus-silent-address-makes-others-stale.md), which had caused it.

**Symptom:** A healthy server answered one block in 0.6 s. No channel had a sample for 11 s after the start.

**Cause:** A request was abandoned after 0.5 s, although a response is usable for 1 s. The server still worked through it.

**Fix:** A request that has not failed before gets the whole second.

**Test:** `TestServerThatSlowsDownWithinTheLimitLosesNoPoll`.

**Cost:** A newly silent address pauses its neighbours for 1.8 s instead of 1.6 s at most.
