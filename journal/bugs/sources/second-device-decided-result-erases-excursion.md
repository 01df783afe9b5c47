# A false `and` erased the excursion before it

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-decided-result-erases-excursion`).

**Symptom:** With one input in batches, 15 true scans became `no_data`, and no alarm was raised. Writing decided results
at once had introduced that.

**Cause:** Any decided result ended the wait of the earlier ones. With `and`, those are the ones that can be true.

**Fix:** Only a true result does, which raises its alarm itself.

**Rejected:** Using the late input's previous value, which can be wrong.

**Test:** `TestFalseResultDoesNotEndTheWaitOfEarlierOnes`.

**Cost:** The false results behind such scans are as late as the batch.
