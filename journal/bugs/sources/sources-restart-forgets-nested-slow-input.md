# A restart lost a slow input that is read through another computed channel

**Found by:** an independent, model-made test, on simulated data (`sources-restart-forgets-nested-slow-input`).

**Symptom:** The reader was `no_data` until the input changed, although the broker had repeated its retained message.

**Cause:** A repeated sample counted as an input, but gave no result, so a reader had no source.

**Fix:** A channel without a rate or a mean whose inputs are all repeated is evaluated for its readers, and not written.

**Test:** `TestRepeatedSampleCountsThroughAnotherComputedChannel`.
