# `recover` succeeded on a replica without a usable snapshot

**Found by:** a review of the recovery code.

**Symptom:** The command reported success, although the next start would discard the replica.

**Cause:** It changed the log without reading the snapshot file.

**Fix:** It verifies that file first, and otherwise changes nothing.

**Test:** `TestForcedRecoveryRefusesAMissingSnapshotFile`.
