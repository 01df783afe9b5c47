# A revoked twin received clients' tokens

**Found by:** an independent test of alarms and access control.

**Symptom:** After `apply --revoke twin-1` and a reload, 6 to 10 of 25 forwarded requests went to the process with the
old credential, with their bearer token.

**Cause:** Forwarding had its own TLS configuration, with the authority and no revocations. Clients had none either.

**Fix:** Forwarding uses the same verification as the other connections between nodes. It asks for the node's credential
by a TLS server name, so that also holds with `api_certificate`. A forwarded stream fails at its next read after a
revocation. `apply` lists revoked twins in comment lines of `ca.pem`, which the Go client's discovery honours.

**Other options:** A standard revocation list needs an authority whose key usage includes signing one. Existing
authorities lack that.

**Test:** `TestRevokedTwinGetsNoRequestFromATwinOrAClient`.

**Cost:** with `api_certificate`, a new twin cannot forward to one of an earlier release. Other TLS clients still accept
a revoked twin.
