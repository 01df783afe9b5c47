# A previous link session's parity lost saved rows

**Found by:** an independent, model-made test of the link. The reproduction is `link-stale-parity-loses-saved-rows`.

**Symptom:** After a restore on a simulated link of 16 kbps, a third of the sites lacked 1 to 8 rows, in a certain `no_data` gap or in none.

**Cause:** `restartSession` kept the parity of the last `high` blocks, and sent it under the new identity. Shore restored the old block N
from it, and later skipped and acknowledged the real one. The device took those rows for saved.

**Fix:**

- The parity and the one-way frames end with the session.
- Shore restores nothing from a session's first parity, which protects the gateways of 0.5.0.
- A gateway ends a session in which shore acknowledges a block that it has not formed, so its devices send their frames again.
- A rejection is ignored only for a handle that was used before.

**Tests:** `session_restart_test.go` and `TestRestoreOnAThinLinkLosesNoRow`, which finds the planted bug in 5 of 24 seeds. With one
turbine it found nothing, because the gateway sent no parity. Malformed link data and a contradicted session now fail every simulation.

**Cost:** One loss per connection can need a retransmission in place of parity.
