# Any damage made a backup in one file unusable

**Found by.** A model-made review of the fix for backup directories.

**Symptom.** One changed byte in a sealed file's part of the backup ended `restore` with `checksum mismatch`. Those parts are nearly all of it.

**Cause.** Every chunk's checksum was fatal, although the twins can run without a sealed file.

**Fix.** `restore` skips the file of a damaged chunk, and warns. It trusts that chunk's start only if it has the next number, the kind of a part and a
name that the manifest lists, so damage to the state or the pairs cannot pass. `backup verify` still fails.

**Test.** `TestDamagedSealedFileInABackupFileCostsOnlyThatFile`.

**Cost.** None. Damage to the state, the pairs, or the 60 or so bytes that start each part is still fatal: the file has no second copy of them.
