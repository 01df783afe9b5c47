# `install` refused a directory without a credential

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** If the nodes' directories had not been kept, `apply` wrote them without credentials, and `install` failed on
each. No change or upgrade reached a node.

**Cause:** [The check against mixing two sites](ops-install-overwrites-other-site.md) took the node's name from the
new credential.

**Fix:** `apply` writes the name to the file `identity` in every node's directory, and `install` compares that.

**Test:** `TestInstallChecksADirectoryWithoutACredentialByItsIdentity`.

**Options:** Only skipping the check would let another site's configuration replace that of a node with the same name.
The first fix still skipped it for a directory with neither file, which a second test showed
(`ops-install-without-credential-replaces-other-site`). `install` now refuses that one, and asks for an `apply`.
