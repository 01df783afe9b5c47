# A returning twin ended sessions that began while it was down

An independent, model-made test of the fixes of the clients lengthened `session_lifetime`, or unblocked a user
(`client-returning-twin-signs-out-unblocked-user`), while a twin was down. Its start signed users out on every twin. [The record of ended
sessions](client-unblocking-revives-ended-session.md) had introduced this, and missed a group that the twins dropped at their start
(`client-restart-revives-session-of-removed-group`). Its reproduction is `client-returning-twin-ends-lengthened-sessions`.

**Cause.** A twin dated a change by the time at which it applied it, also at a start on an outdated or unconfirmed revision.

**Fix.** A start dates a block by its revision's number. The end of a restriction is recorded too, dated by the first revision that the twin
has missed. A provisional twin records nothing.

**Test.** `TestTwinThatStartsLateEndsOnlyTheSessionsFromBeforeAChange`.

**Cost.** One audit event for each added group or provider. If the twins take a restriction at their start, a session from between its
`apply` and that start returns when they also take its end at a start. A longer lifetime also extended the sessions that ended between its
`apply` and its rollout, until [a later fix](client-late-rollout-revives-expired-session.md).
