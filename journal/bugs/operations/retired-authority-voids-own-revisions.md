# A node took its own revisions for forged ones after the authority was replaced

**Found by:** an independent, model-made test of the operator's tools, with simulated data: `operator-authority-change-reverts-refusing-device`
and `operator-second-authority-change-fails-rollouts`. 0.5.0 has both.

**Symptom.** A device that had refused the last revision of the change ran its installed one after a restart, and sent fresh values with a former `scale`.
A node that was installed between two changes reported its `revision.signed` as not signed, and `rollout` failed. A twin with only such revisions did not start.

**Cause.** A node takes the new authority even from a revision that it refuses. It verified its cache with the present authorities alone, and `revision.signed` with those and the installed ones.

**Fix.** `credential.pem.renewed` keeps the retired authorities, which verify these two files. They verify no delivered revision, and no installed one that is
newer than the node's authorities, since an outdated directory would then bring a retired one back.

**Cost.** One certificate per change in that file, which 0.5.0 ignores. An authority that was retired under 0.5.0 is known only if it is the installed one.

**Test.** `TestDeviceThatRefusesTheRevisionOfANewAuthorityKeepsItsCachedOne`, `TestRetiredAuthorityVerifiesOnlyAnInstalledRevisionThatPrecedesItsSuccessor`,
`TestTwinStartsWithACachedRevisionOfARetiredAuthority`.
