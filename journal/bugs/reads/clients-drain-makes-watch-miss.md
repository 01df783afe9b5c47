# A drain gave an alarm watch `Missed` for recent cursors

**Found by:** an independent, model-made test, on simulated data (`clients-drain-makes-watch-miss`).

**Symptom:** 3 to 7 of 12 sites got a snapshot with `Missed`, although two replicas held their cursors.

**Cause:** A twin that forwards a stream took the first replica's answer, also that of a new one.

**Fix:** It tries the others first, as the Go client does.

**Test:** `TestForwardedStreamPrefersAReplicaThatHoldsItsCursor`.

**Cost:** A cursor that no replica holds costs a request to each.
