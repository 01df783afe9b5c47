# A dead letter had the device's uncorrected time

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-mqtt-dead-letter-keeps-wrong-clock`).

**Symptom:** With a clock 600 s behind, 30 messages without a timestamp became unmarked samples 600 s too early.

**Cause:** The time of arrival was saved without the correction that live samples get.

**Fix:** It is saved in cluster time. If the device had not measured that yet, or an earlier release wrote the file, the
sample is `timeEstimated`.

**Test:** `TestDeadLetterHasClusterTimeOrIsEstimated`.

**Cost:** A new optional field, `is_cluster_time`.
