# A name that changed from a device to a gateway kept its credential

**Found by:** an independent test of the operator's tools, by reading. The Go test confirmed it.

**Symptom:** `apply` revoked nothing, and the node's directory kept a credential with the former role.

**Cause:** The state knew a credential by its node's name and host only.

**Fix:** It records the role too, and reads it from the credential's file for those of earlier releases.

**Test:** `TestNodeGetsANewCredentialWithItsNewRole`.
