# After a twin had lost its disk, its sessions were never confirmed again

**Found by.** An independent, model-made test of d0a90c57 (`accounts-empty-disk-keeps-disabled-user`).

**Symptom.** A user whom the provider then disabled stayed signed in on all twins.

**Cause.** `data/sessions` had the only record of the sessions to confirm.

**Fix.** The twin gets its `sign_in` events back with the audit log, and signs out each open one without a file. It waits until the provider answers, so that the user can sign in again.
The events have a new field, `session_end`. Those of 0.5.0 lack it, so an upgrade ends no session.

**Test.** `TestSessionWhoseFileIsLostEndsOnceItsUserCanSignInAgain`.

**Cost.** The users of a twin that has lost its disk sign in again, about 2 minutes after its start. A twin scans the audit log of the last session lifetime once.
