# A repair of slow clocks by restarts took five minutes

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** All twins had started with slow clocks, and were repaired and restarted in turn. Right timestamps still counted
as future 30 s later, although a gateway had kept running.

**Cause:** Only a node's memory held the times that gateways and devices had witnessed at the start.

**Fix:** A node tells a peer if a witness confirms the lead of that peer's wall clock. The peer then counts it as a witness.

**Test:** `TestWitnessOfARepairSurvivesARollingRestart`, which also shows that another lead is not confirmed.

**Cost:** One byte per envelope. If all twins restart before any clock is repaired, the step still takes five minutes.
