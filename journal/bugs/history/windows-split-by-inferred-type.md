# The first fraction doubled the windows of a channel

**Found by.** A model-made input in the style of public reports. The reproduction is `windows-split-by-inferred-type`.

**Symptom.** An exact channel without a type had each window twice, once as an integer and once as a float.

**Cause.** Windows had one series per type.

**Fix.** Integers join the series of a later exact float. Statistics are floats in any case.

**Tests.** `TestFirstFractionOfAnExactChannelStartsNoSeries`.
