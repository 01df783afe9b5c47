# A high result of 1 Hz was stale beside a slower input

**Found by:** an independent, model-made test, on simulated data (`sources-high-result-stale-beside-slow-input`).

**Symptom:** It was stale in 16 to 19% of the reads on a link of 300 ms. 3404f2ea had caused that.

**Cause:** Each scan waited for half of what remained of the stale limit on the device, 500 ms. The link, its batching and the
commit need 700 ms of those 1,000.

**Fix:** The wait ends 1 s before the previous result, or that of a reader, is stale. As in 0.5.0, it lasts 250 ms if the
input was in both previous scans, or the writer splits timestamps. The script then had no stale read in 724.

**Test:** `TestHighResultOfOneHertzAwaitsNoSlowerInput`.

**Cost:** A change of the slower input that comes slightly late disputes such a result, instead of being awaited.
