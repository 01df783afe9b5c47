# Clocks that jumped ahead soon after a start moved cluster time

**Found by:** a review of the journal (J19).

**Symptom:** If the twins' clocks were ahead for 5 of the first 30 minutes, cluster time followed them for good, and
right timestamps were stale.

**Cause:** Shore alone cannot tell that fault from the repair of clocks that were behind at the start.

**Fix:** A gateway states cluster time five more times in a session's first 30 s, if its wall clock agrees. Two such
reports show that the start was not behind, and end the period in which a step is allowed, on every node.

**Test:** `TestClocksThatJumpAheadAfterAConfirmedStartDoNotMoveClusterTime` and
`TestDelayedReportsDoNotConfirmAStartWithSlowClocks`.

**Cost:** If a gateway's clock was as far behind as the twins', within 1 s, their repair needs a restart of all twins.
That error can be undone, and a step cannot.
