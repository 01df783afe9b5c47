# A shorter `audit_retention` deleted the audit log without consent

An independent, model-made test of the operator's tools found it with simulated data. `apply` named no effect, and the rollout
deleted events of 200 days ago. The reproduction is `operator-audit-log-deleted-without-consent`.

**Cause.** `apply` did not compare that setting.

**Fix.** `apply`, `undo` and an overwrite compare it with the last revision's. An overwrite now also compares the spool limits in
force.

**Options and limits.** A key in `state.yaml` would make 0.5.0 refuse that file.

**Test.** `TestPrepareListsIrreversibleEffects`, `TestUndoAndADeletedKeyAskBeforeTheyShortenTheAuditRetention`.

**Cost.** A script that shortens it needs `--yes`.
