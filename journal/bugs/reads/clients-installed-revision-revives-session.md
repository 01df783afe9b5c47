# Revisions from the twins' directories revived ended sessions

**Found by.** An independent, model-made test of the clients. The reproductions are `clients-installed-revision-revives-session` and `clients-restart-revives-ended-session`.

**Symptom.** A session had ended by a short lifetime, a removed group or a block. The twins got the next revision by SIGHUP or at a restart, and accepted it again.

**Cause.** The end was recorded with a time, which for such a revision was that of its `apply`. At a start, a twin had no former settings to compare.

**Fix.** A session must satisfy [the policy of each later revision](../../decisions/accounts.md#sessions-that-stay-ended).

**Tests.** `TestSessionStaysEndedHoweverTheRevisionsArrive`, `TestTwinThatStartsLateEndsOnlyTheSessionsFromBeforeAChange`, `TestUsersSignInAfterARestoreOfAnEarlierRevision`.

**Cost.** A shorter lifetime applies to open sessions for good. Sessions of 0.5.0 have no revision, and still go by time.
