# A revocation stopped a device's live data on a slow disk

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** With 4 s per sync, a reload that revoked the standby gateway made the device's values stale for 8 s.

**Cause:** `Open` synced the record of revocations before it connected. Twins and gateways waited for the same write before
they ended revoked connections and tokens.

**Fix:** Every node applies the revocations first. A device records them in the background, and `Close` waits for that.

**Test:** `TestOpenDoesNotWaitForTheRecordOfRevocations`.

**Cost:** After a crash before the write, only the configuration holds the revocation, until the next start records it.
