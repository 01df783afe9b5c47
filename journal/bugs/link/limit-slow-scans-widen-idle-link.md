# Slow scans stayed widened on an idle link

**Found by:** an independent, model-made test of limits. The reproduction is `limit-slow-scans-widen-idle-link`.

**Symptom:** 60 simulated devices scanned every 10 s, at a quarter of the link. Most lanes stayed widened, and backfill never started.

**Cause:** A lane was requested while it was empty, and answered seconds later with a whole scan. The gateway took that ratio, about 20, for an
error of all reports, and multiplied the load by it.

**Fix:** Only a frame that arrives within 200 ms of its request measures that error.

**Test:** `TestScanThatFollowsItsRequestIsNoErrorOfTheReports`.

**Cost:** None was measured.
