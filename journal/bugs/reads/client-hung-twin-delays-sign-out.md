# One hung twin delayed sign-outs between the healthy ones

An independent, model-made test of accounts paused one twin. A session that had signed out worked on another for 5.1 s. Its reproduction is
`client-hung-twin-delays-sign-out`.

**Cause.** Each round of copying the audit log waited for all peers, so the silent one's timeout added to the interval.

**Fix.** A round starts a copy from each peer that has none running, and waits for none.

**Test.** `TestSilentPeerDelaysNoCopyFromAnother`.
