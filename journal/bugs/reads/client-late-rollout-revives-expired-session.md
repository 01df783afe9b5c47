# A longer lifetime revived the sessions that ended between its `apply` and its rollout

**Found by.** A model-made test of [an earlier fix](client-returning-twin-ends-lengthened-sessions.md). The reproduction was
`client-late-rollout-revives-expired-session`.

**Cause.** A twin dated a change by the revision's number, which is the time of the `apply`. The former settings last until the rollout.

**Fix.** It takes the time at which the catalog's journal has the rollout. Twins share the latest end of a scope, so one with the catalog is
enough. That also dates the end of a block.

**Test.** `TestLongerLifetimeRevivesNoSessionThatEndedBeforeItsRollout`. The reproduction then gave 401 on all three twins.

**Cost.** None. A revision that comes with a twin's directory keeps the time of its `apply`, because the catalog can get it days after it applied.

This fix and its test were [replaced](clients-installed-revision-revives-session.md).
