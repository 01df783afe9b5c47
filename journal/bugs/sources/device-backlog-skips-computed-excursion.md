# A computed channel merged two changes that were 20 s apart

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-backlog-skips-computed-excursion`).

**Symptom:** In a backlog of inputs that report once a minute and on change, an excursion of 20 s had no sample.

**Cause:** Two samples were one scan if they were less than half the last spacing apart, without a limit.

**Fix:** They must also be less than 250 ms apart. An input within its `interval` no longer counts as missing from a
scan, which gave `no_data` in the same pattern.

**Test:** `TestChangesOfSlowInputsAreSeparateScans`.

**Cost:** None.
