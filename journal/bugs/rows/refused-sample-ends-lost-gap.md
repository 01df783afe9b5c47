# A sample with a refused timestamp ended a lost gap

**Found by.** Alarm seed 1240780, once subranges agreed with the whole range.

**Symptom.** Destroyed rows read `no_data` after a backward sample among them.

**Cause.** A lost range ended at the first sample within it.

**Fix.** Between its two accepted neighbours, it still gives its reason to every gap.

**Tests.** `TestRefusedSampleAmongLostRowsDoesNotEndTheirGap`.
