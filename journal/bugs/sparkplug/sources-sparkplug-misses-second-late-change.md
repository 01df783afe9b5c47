# A host got only the first of two late changes

**Found by:** an independent, model-made test, on simulated data (`sources-sparkplug-misses-second-late-change`).

**Symptom:** History had both, and the host lacked the second.

**Cause:** The search ended at the first change, and at the first disputed sample. Further changes lie among the disputed samples.

**Fix:** After the first change, the publisher searches the whole dispute until 10 minutes after the last change that it has found. It
sends only what the host lacks.

**Test:** `TestDisputedSamplesAreSentAgainAsBad`.

**Cost:** About 10 further reads of each disputed range.
