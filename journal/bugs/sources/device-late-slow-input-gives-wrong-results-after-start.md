# A late slow input gave wrong results after each start

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-late-slow-input-gives-wrong-results-after-start`).

**Symptom:** A setpoint that arrived 300 ms late gave wrong results for its first nine periods.

**Cause:** Only eight measured spacings made a sample due.

**Fix:** With the source's own timestamps, the declared `interval` does too.

**Test:** `TestLateInputIsAwaitedByItsInterval`.

**Cost:** None. Without an `interval`, the first periods are still unguarded.
