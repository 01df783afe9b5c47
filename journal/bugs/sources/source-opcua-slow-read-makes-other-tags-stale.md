# One unreachable tag kept the others stale

**Found by:** an independent test of the connectors.

**Symptom:** While a Read of one tag failed after 3 s, healthy constants were stale. No release had this bug.

**Cause:** All tags shared one request.

**Fix:** A tag with a bad status is not read. One whose Read has failed has a request of its own kind until it succeeds.

**Test:** `TestFailingItemsDelayNoOtherRead`.
