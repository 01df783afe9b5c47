# An interrupted revocation left the token valid

**Found by:** an independent test of the operator's tools, by reading. The Go test confirmed it.

**Symptom:** `apply --revoke read.token` ended after it had written the new secret. A plain `apply` then kept the old hash, so
the file looked replaced while only the old token worked.

**Cause:** Nothing recorded the revocation before the twins' configurations were written.

**Fix:** `apply` saves its revocations in `state.yaml` before it writes any secret.

**Test:** `TestNextRunCompletesAnInterruptedRevocation`.
