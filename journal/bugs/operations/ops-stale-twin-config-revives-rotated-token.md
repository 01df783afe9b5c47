# An older twin file revived a replaced token

**Found by:** an independent test of the operator's tools.

**Symptom:** `apply` accepted a leaked token again, and asked nothing.

**Cause:** The last file that was not provably older decided. Earlier releases replaced a token without a revocation or
a generation.

**Fix:** Only a directory with the name of a twin counts. Of two valid hashes in one generation neither is known to be
the newer, so both are revoked, after a confirmation.

**Test:** `TestTwinFileWithAnotherTokenHashRevivesNoToken`.
