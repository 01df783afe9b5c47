# One lost Modbus response slowed the polls for 10 s

**Found by:** an independent test of [an unreleased fix](source-modbus-isolating-an-address-pauses-others.md), which
caused it.

**Symptom:** With responses of 80 ms, a channel had 46 of 120 samples.

**Cause:** The five parts of the request stayed separate until the next periodic merge.

**Fix:** The first split is in two again. Parts of a request that had succeeded merge as soon as all are healthy. The
channel has 110 samples.

**Test:** `TestRequestIsWholeAgainRightAfterAStall`.

**Cost:** Isolating a silent address can take 100 ms more.
