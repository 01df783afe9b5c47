# A computed channel ignored a slow input after a restart

**Found by:** an independent, model-made test of the sources, on simulated data (`device-restart-forgets-slow-input`).

**Symptom:** A rule on a retained state had `no_data` until the state's next message.

**Cause:** The broker's repeat was skipped before it could become an input.

**Fix:** A skipped repeat is its channel's newest sample for expressions, until a later one comes.

**Test:** `TestRepeatedSampleOfASlowInputCountsAfterARestart`.

**Cost:** None. A source that does not repeat the sample needed [another fix](../rows/clients-restart-forgets-unretained-slow-input.md).
