# A call waited for a paused node although the others had recovered

**Found by.** A review of the code, as an unconfirmed lead.

**Symptom.** If two nodes refused a call during an election and the third was paused, the call failed after its whole
timeout.

**Cause.** `failover.Call` tried each node once.

**Fix.** While a node is silent, it repeats the failed ones, one per hedge delay.

**Tests.** `TestCallRepeatsAFailedNodeWhileAnotherIsSilent`.
