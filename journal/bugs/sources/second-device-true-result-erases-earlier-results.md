# A true result erased the false ones before it

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-true-result-erases-earlier-results`).

**Symptom:** With one input in batches, 15 false scans became `no_data`, and a rule on the value 0 was not raised.

**Cause:** A true result ended the wait of all earlier ones.

**Fix:** It does so only for an input that has never been late, and may have stopped.

**Rejected:** Using the input's previous value, which can be wrong. Never ending the wait, which delays a trip by 10 s
when an input stops.

**Test:** `TestTrueResultDoesNotEndTheWaitForAnInputThatComesInBatches`.

**Cost:** A true result behind such scans is as late as the batch.
