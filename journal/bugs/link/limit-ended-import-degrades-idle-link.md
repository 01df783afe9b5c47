# An import that had ended stopped backfill for minutes

**Found by:** an independent, model-made test of limits. The reproduction is `limit-ended-import-degrades-idle-link`.

**Symptom:** One device imported 10,000 rows on 64 kbps, and wrote nothing more. A minute later its lane was still shed and no row was backfilled.
Later the other devices' `high` lanes were degraded to make room for it.

**Cause:** A silent lane reported its last 300 ms of samples, divided by the time since its last row. After a burst that falls far too slowly.

**Fix:** The reported rates decay exponentially once a lane has been silent for twice its usual time between rows, and at least 4 s.
The reproduction now backfills at 63 of 64 kbps, and degrades no `high` lane.

**Test:** `TestEndedImportReportsNoRateAndASlowScanKeepsItsOwn`.

**Cost:** A device that imports again and again is no longer kept shed between its imports, so each can
delay the others as the first does. That is the known issue `limit-low-import-makes-normal-stale`.
