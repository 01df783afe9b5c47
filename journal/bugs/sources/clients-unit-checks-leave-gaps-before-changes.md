# The checks of units left a gap before most changes of a distant OPC UA tag

**Found by:** an independent, model-made test of the connectors, on simulated data (`clients-unit-checks-leave-gaps-before-changes`). No release has it.

**Symptom:** At a round trip of 170 ms, two on-change tags lacked their held samples for 12 s of 80.

**Cause:** The assembler holds no value before a change if the scans arrive in bunches, as after a stall of the source. The checks bunched them in two ways. Some rounds
waited for one and others did not. And the check beside each Publish request delayed the next request by 60 ms, so that a round had three scans.

**Fix:** The assemblers run on the times at which the client received the messages. That alone left 7.5 s. The check beside each Publish request now starts at a round trip of 350 ms instead of 100 ms.
The gaps are then about those of 0.5.0: none up to 170 ms, and 24 s against 23 s at 300 ms.

**Test:** `TestWaitForACheckChangesNoHeldSample`, `TestEarlyCheckReadsAnIdleItemOfHighPriorityOnlyOnADistantServer`.

**Cost:** Between 100 and 350 ms, values wait for a whole round trip. At 300 ms, a changing tag's median age is 0.95 s instead of 0.73 s, and the greatest is 1.45 s as before.
