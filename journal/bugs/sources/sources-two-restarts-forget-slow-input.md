# A second restart lost a slow input

**Found by:** a model's reading of [the fix](fixes-restored-input-hides-skipped-change.md) whose cost it was, and then on real processes with simulated data
(`sources-two-restarts-forget-slow-input`).

**Symptom:** After two restarts within an input's interval, its computed channels were `no_data` beside fresh inputs, and raised no alarm.

**Cause:** Nothing recorded that a skipped message had ended an input, so a start restored only samples of the previous one.

**Fix:** The MQTT source [saves that](sources-outage-hides-slow-input-change.md), and a start restores the samples of any earlier one.

**Test:** `TestSlowInputCountsAfterSeveralRestarts`.

**Cost:** None.
