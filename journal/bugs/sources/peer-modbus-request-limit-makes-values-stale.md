# A Modbus server that ignored large requests was stale half of the time

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-modbus-request-limit-makes-values-stale`).

**Symptom:** 160 registers had 193 of 450 samples. They now have 444.

**Cause:** Healthy requests were merged every 10 s, and no failed size was remembered.

**Fix:** If a merged request that is larger than any answered one times out, the largest answered size is the unit's
limit for an hour.

**Test:** `TestServerThatIgnoresLargeRequestsKeepsItsRate`.

**Cost:** One timeout per hour.
