# A revocation from an older deployment directory revoked nothing

An independent, model-made test of the operator's tools found it with simulated data. `apply --revoke` and `rollout --overwrite`,
in a copy from before a rotation, succeeded, and the device kept writing. The reproduction is
`operator-revocation-misses-rotated-credential`.

**Cause.** Only the rotating directory knew the new serial numbers. A token that both copies had replaced had the same defect.

**Fix.** Each revision names every node's credential. An overwrite revokes those of nodes that this copy has reissued or lacks,
and adopts the others. If the revision in force is of 0.5.0, which names none, it fails for a node that both copies have revoked,
and warns of the rest.

**Options and limits.** If both copies have added the same node, the overwrite revokes the other's credential, after asking. That
failure needs this release to have run the `apply --revoke`.

**Test.** `TestOverwriteRevokesTheSecretsThatAnotherCopyHasIssued`,
`TestOverwriteRevokesAnotherCopysNewNodeAndAsksAboutItsSpools`, `TestRevocationFailsIfTheRevisionInForceNamesNoCredentials`.

**Cost.** The twins' revision has one more object, with a serial number and a public key per node. It crosses no link, and 0.5.0
ignores it.
