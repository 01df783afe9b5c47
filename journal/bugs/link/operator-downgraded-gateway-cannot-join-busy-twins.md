# A gateway that returned to 0.5.0 could not reach busy twins

**Found by:** an independent, model-made test of upgrades: `operator-downgraded-gateway-cannot-join-busy-twins`. Load levels had introduced it.

**Symptom.** Under `hold_capabilities`, the site was stale for as long as the twins had any load level, 48 s to over a minute.

**Cause.** The twins appended their load because the gateway's former process had reported the capability. The old release refused each such
acknowledgement, so it never sent the report that would have corrected them.

**Fix.** Until the capability is active, a session gets the load only after a report that is later than its start.

**Cost.** Before the activation, a new session lacks the load until its gateway's next report is applied.

**Test.** `TestSessionGetsNoLoadByTheReportOfAFormerProcess`.
