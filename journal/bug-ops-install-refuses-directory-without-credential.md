# `install` refused a directory without a credential

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** If the nodes' directories had not been kept, `apply` wrote them without credentials, and `install` failed on
each. No change or upgrade reached a node.

**Cause:** [The check against mixing two sites](bug-ops-install-overwrites-other-site.md) took the node's name from the
new credential.

**Fix:** `apply` writes the name to the file `identity` in such a directory, and `install` compares that. It accepts a
directory with neither file, as earlier releases wrote it.

**Test:** `TestInstallChecksADirectoryWithoutACredentialByItsIdentity`.

**Options:** Only skipping the check would let another site's configuration replace that of a node with the same name.
