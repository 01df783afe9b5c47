# `apply --revoke` during a rotation made every rollout fail

An independent, model-made test of the operator's tools found it with simulated data. The replaced device was reported as a copied
credential until the rotation ended. The reproduction is `operator-reissued-credential-fails-rollouts`.

**Cause.** With its new credential the node requested a second key in the same rotation.

**Fix.** A credential that is issued during a rotation says so in a comment line, and its node takes no part in that rotation. Its
report clears the site's record of keys.

**Options and limits.** Comparing keys per credential would change `Apply` and the snapshot. A node that runs 0.5.0 ignores the
line.

**Test.** `TestCredentialThatIsIssuedDuringARotationRequestsNoKey`.

**Cost.** None.
