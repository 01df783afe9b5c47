# A lost ActivateSession response locked the device out

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-opcua-lost-activation-locks-out-device`).

**Symptom:** On a server with one session, the device did not return within 150 s. It now returns after 63 s.

**Cause:** The lost response had the nonce, so each activation failed, and restarted the session's timeout.

**Fix:** If the server refuses the activation, other than for load, and has no room for another session, the client
forgets the token.

**Test:** `TestSessionThatCannotBeActivatedIsLeftToExpire`.

**Cost:** The session's minute remains an outage, and is counted as a loss. Without the nonce, nothing can close the
session.
