# Unblocking a user revived the session that blocking had ended

An independent, model-made test of the clients blocked a user, as after a stolen laptop, and lifted the block. Every twin accepted the old
session again. Its reproduction is `client-unblocking-revives-ended-session`.

**Cause.** A session was compared only with the present settings. The same held for a group, a client ID or a lifetime that was changed
back.

**Fix.** A twin that applies such a change appends a `sign_out` event with a scope (user, group or provider) and a time to the audit log,
which all twins copy. A session that was issued up to that time has ended. A new session takes an issue time after every end that its signer
knows, so a twin whose clock is ahead locks nobody out.

**Options.** A revision number in the session needs no clock, but hand-written settings have none. A list in the plan would be undone by
`rollout undo`. Listing the open sessions fails because `sign_in` events lack the groups.

**Test.** `TestEndedSessionStaysEndedWhenTheSettingsChangeBack`, `TestSessionsEndOnATwinThatHasMissedTheBlock`.

**Cost.** A twin with 0.5.0 copies the events but ignores them. A group that is
removed and restored while every twin is down ends no session.
