# An older state file undid a revocation

**Found by:** an independent test of alarms and access control.

**Symptom:** With the `state.yaml` from before `apply --revoke`, the next `apply` and reload let the leaked credential
write again.

**Cause:** `apply` took revocations, secrets and the generation from the state alone, and a node replaced its list at
each reload.

**Fix:** `apply` first merges what the generated files know into the state. Revoked tokens are listed too, by hash. Each
node only adds to its list, and records it beside its credential, which covers a whole deployment directory from a
backup.

**Other options:** Refusing the older state would leave an operator who has no other one stuck, and an interrupted run
looks the same.

**Test:** `TestOlderStateUndoesNothing`, `TestRestartWithAnOlderConfigurationKeepsATokenRevoked`.

**Cost:** `state.yaml` has new keys, which earlier releases refuse. Revoking a token also changes the gateways' files.
