# One start with clocks ahead left values stale

**Found by:** a test of the documented limits, on real processes.

**Symptom:** After all twins had run an hour ahead for 5 s, right timestamps would have been stale for 104 days.

**Cause:** Shore cannot tell clocks that are ahead from a long downtime, and cluster time never decreases.

**Fix:** A gateway that has kept running has measured the downtime. It states that time in each new session, if its wall
clock agrees. A start that would jump over 30 s waits for that, and follows the latest gateway if all are over 30 s
behind.

**Test:** `TestRunningGatewayRefutesClocksThatAreAheadAtAStart`.

**Options and cost:** Such a start takes up to 10 s longer without a gateway. It then still follows the wall clocks, as
does a jump of under 30 s; see `TestRightClocksUndoAStartAheadThatNoGatewayWitnessed`. A command that sets the time back
was not built: journals, leases and retention are ordered by it, and P4 would hold back every device that had followed
it.
