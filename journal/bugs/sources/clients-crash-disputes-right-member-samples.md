# A crash disputed the right samples of an OPC UA array's resting members

**Found by:** an independent, model-made test of the connectors, on simulated data (`clients-crash-disputes-right-member-samples`). 0.5.0 has it too.

**Symptom:** After six crashes, about 20 timestamps had two samples, and as many held samples were disputed although they had the server's number.

**Cause:** A new process has no previous value of the variable, so its first republished notification counts as a change of every member. The spool had that sample as a held one, which
matched no repeat. If the member had changed since, the old number seemed to contradict the newest held samples.

**Fix:** A member's first value after a crash disputes nothing if an earlier session has its number next to it, and a held sample of its time and number makes it a repeat.

**Test:** `TestRepublishedValueOfAMemberDisputesOnlyAnotherNumber`.

**Cost:** A member's late change back to a number that it had within its interval plus 0.7 s disputes nothing, if it is the first notification after a crash.
