# While a twin was down, a new standby had no link for 8 s

**Found by:** an independent, model-made test of the fixes. The reproduction is `fixes4-new-standby-waits-for-dead-twin`. No release had it.

**Symptom:** On 64 kbps, a takeover 6 s after the standby's start gave ages of 3.1 to 3.4 s, against 1.1 s.

**Cause:** The handshake with the dead twin held [the standby's turn](standby-exceeds-link-rate.md).

**Fix:** A handshake that has had no datagram for 1.5 s passes the turn on.

**Test:** `TestUnansweredHandshakeOfAStandbyPassesItsTurnOn`.

**Cost:** Each dead twin that is dialed first still delays a new standby by 1.5 s.
