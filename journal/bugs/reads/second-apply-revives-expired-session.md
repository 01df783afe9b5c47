# Two applies before one rollout revived an expired session

**Found by.** An independent, model-made test of [an earlier fix](client-late-rollout-revives-expired-session.md). It lengthened
`session_lifetime` twice, let a session expire, and then rolled out. All twins accepted the session again.

**Cause.** A twin dated the change by the first revision after its own. That one was never rolled out, so the time of its `apply` counted.

**Fix.** It takes the first later revision that the catalog's journal has.

**Test.** `TestLongerLifetimeRevivesNoSessionThatEndedBeforeItsRollout`, with unpublished ancestors.

**Cost.** None.

This fix and its test were [replaced](clients-installed-revision-revives-session.md).
