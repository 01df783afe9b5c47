# A mean of two Modbus inputs never had a value if a poll took longer than `interval`

**Found by:** an independent, model-made test of the connectors, on simulated data (`clients-modbus-mean-of-two-inputs-never-has-a-value`). 0.5.0 has it too.

**Symptom:** With three requests of 40 to 60 ms per poll, 7% of the results were `no_data`. Each restarted the mean, so its alarm stayed undetermined.

**Cause:** A slow poll is divided into rows at varying points. An input that was in two rows and missed the third counted as interrupted by a pause of the source.

**Fix:** For a source that the device stamps in order, a pause lasts over a second.

**Test:** `TestSlowPollIsNoPauseOfItsSource`.

**Cost:** Such a result can use an input's newest sample that is up to a second old, where it had no data.
