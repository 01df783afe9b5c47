# A restart just after a slow input's sample lost that input

**Found by:** an independent, model-made test, on simulated data (`sources-restart-forgets-recent-slow-input`).

**Symptom:** Its computed channels were `no_data` until it changed.

**Cause:** The start adopted the unsent sample as the latest, and later discarded its value but not its time. The repeated
sample counted only if it was newer.

**Fix:** It also counts at the same time, if the latest sample has no value.

**Test:** `TestRepeatedSampleCountsAfterTheEndOfItsEarlierScope`.
