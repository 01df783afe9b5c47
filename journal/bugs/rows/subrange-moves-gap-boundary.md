# A subrange still had other gap reasons than the whole range

**Found by.** An independent audit of recorded replies under faults, on real processes with simulated readings.

**Symptom.** Near the start of a `pending` or `lost` range, a short read gave `no_data` and a long one did not.

**Cause.** A missing range absorbed the time back to the start of the gap, which depends on a sample up to two gap
thresholds away. A read sees only one threshold beyond its range. A reported loss was also void if the read had seen no
sample before it.

**Fix.** Absorption is measured from the previous sample or range, and only a sample within a reported loss voids it.

**Tests.** `TestSubrangeHasTheGapsOfTheWholeRangeWithAnyMissingTimes`, which draws samples and ranges of every kind.
