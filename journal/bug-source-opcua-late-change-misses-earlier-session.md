# A late OPC UA change missed the previous session's held samples

**Found by:** an independent test of the connectors.

**Symptom:** A server reported a change 2 s after a reconnection, with a timestamp 4 s before it. 34 samples of the old
value stayed good.

**Cause:** Only a session's first value and a backward change withdrew them.

**Fix:** Any change of value withdraws those from its timestamp on.

**Test:** `TestLateChangeAfterAReconnectionWithdrawsThePreviousSessionsSamples`.

**Cost:** None.
