# A change of `source.security` locked the device out

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-opcua-security-change-locks-out-device`).

**Symptom:** On a server with one session, every attempt ended in `BadTooManySessions`.

**Cause:** The new channel could not activate the old session, and each attempt restarted that session's timeout.

**Fix:** A reload that changes the URL, security or user closes the session first. It leaves the subscriptions if the
server may transfer them. After a restart, the old session is left to expire.

**Test:** `TestChangeOfSecurityReleasesTheOnlySession`.

**Cost:** None.
