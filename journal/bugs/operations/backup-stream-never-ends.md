# A backup stream outlived a revocation and a paused twin

**Found by:** a review of the backup code.

**Symptom:** A revoked credential kept receiving its open backup, and `backup` waited forever for a twin that paused.

**Cause:** Only the handshake checked the credential, and had a deadline.

**Fix:** Each write checks the revocation, and a read fails after two minutes without data.

**Test:** `TestRevocationEndsAnOpenStream` and `TestSilentStreamTimesOut`.
