# A result kept a slow input's former value after the device had received the new one

**Found by:** an independent, model-made test of [a fix](../rows/clients-restart-forgets-unretained-slow-input.md), on simulated data
(`fixes-restored-input-hides-skipped-change`). No release has it.

**Symptom:** A limit without a timestamp changed during a restart. `power - limit` stayed good and held with the old limit, for up to its interval.

**Cause:** The MQTT source skips a queued, retained or delayed sample without a timestamp, and did not tell the session, which had restored the input from the spool.

**Fix:** A skipped sample with another value ends the restored one, so the results are `no_data`. The spool does not record that, so only a sample of the previous
start is restored. Writing `no_data` to the input would last, but the persistent connection cannot tell a queued message from its copy of a live one.

**Test:** `TestSkippedSampleWithAnotherValueEndsARestoredInput`, `TestSinkLearnsOfEachSkippedSampleWithoutATimestamp`.

**Cost:** After a second restart within an input's interval, its results are `no_data` until its next sample. That is [fixed](sources-two-restarts-forget-slow-input.md).
