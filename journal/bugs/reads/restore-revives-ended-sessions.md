# A restore after the loss of all disks revived ended sessions

**Found by.** An independent, model-made test of accounts, as a lead. Three twins and oidc-provider then reproduced it.

**Symptom.** A user signed out before the backup. After the restore, all twins accepted the session.

**Cause.** Sign-outs are in the audit log, which no backup has.

**Fix.** The `result` of `restore` or `recover` has a policy that ends each session from before the twin's log begins, and so all sessions if the log is lost. A twin now imports it before it listens.

**Rejected.** To end all sessions at each restore would sign out a whole control room for the repair of one site.

**Test.** `TestRestoreEndsTheSessionsWhoseSignOutsCanBeLost`.

**Cost.** Users sign in again after a restore onto an empty disk. If all twins start empty without a restore, or from old snapshots of their disks, the lost sign-outs are still not replaced
(`TestSignOutOutlastsTheLossOfAllDisksWithoutARestore`). One twin's empty log proves no loss, since its peers can be down, and a snapshot looks like an intact disk.
