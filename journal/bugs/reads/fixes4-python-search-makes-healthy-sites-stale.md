# Python's search for a fuller reply made healthy sites stale

**Found by:** an independent, model-made test of [that search](client-python-stays-on-partitioned-twin.md), on simulated data
(`fixes4-python-search-makes-healthy-sites-stale`). No release had it.

**Symptom:** While two twins of one site hung, another site's condition was undetermined in 5 of 5 calls.

**Cause:** A call kept its partial reply for up to 1.5 s while it waited for the other twins.

**Fix:** It returns at once. The search runs in the background, and only chooses the twin for later calls.

**Test:** `TestPartialReplyWaitsForNoOtherNode`.

**Cost:** The first call on a cut-off twin raises `PartialError`.
