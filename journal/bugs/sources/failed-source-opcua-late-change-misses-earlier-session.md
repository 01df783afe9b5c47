# Open again: a late OPC UA change misses the previous session's held samples

**Found by:** an independent test of the connectors.

**Symptom:** A server reported a change 2 s after a reconnection, with a timestamp 4 s before it. 34 samples of the old
value stayed good.

**Cause:** Only a session's first value and a backward change withdraw them.

**Fix:** None. f32043a was [undone](held-values-without-a-flag.md), because it erased right history.

**Test:** `TestLateChangeAfterAReconnectionWithdrawsThePreviousSessionsSamples`, an expected failure.

**Cost:** None.
