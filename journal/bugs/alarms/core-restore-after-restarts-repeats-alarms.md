# A restore was taken for a rollback if a backlog had over 8 starts

**Found by.** An independent test of the change that identifies starts by nonce. No release had the bug.

**Symptom.** Two of 12 excursions were raised twice, and two clean restarts read `lost`.

**Cause.** After a restore, the device listed the first 8 starts of its refill. Shore's newest start was a later one.

**Fix.** Shore states the count of its newest start together with the other epoch. The device lists its starts up to
that one.

**Tests.** `TestEarlierBootsIncludeTheNewestStartOfARestoredShore`, `TestOtherEpochNamesTheNewestKnownStart`.

**Cost and limits.** It still looks like a rollback if the spool has lost every file of that start, and has kept an
earlier one.
