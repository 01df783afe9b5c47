# A subrange had other gap reasons than the whole range

**Found by.** A lead from an independent audit. Reads of single milliseconds then differed in 8 of the alarm seeds that
once failed.

**Symptom.** A short read within a `no_data` gap gave `lost`, and one at the start of a `lost` gap gave no gap.

**Cause.** Some lost ranges end at their first sample, or are void if they hold one. A read saw only the samples near
its own range.

**Fix.** For such a range that extends past the read, the read first looks for a sample in it.

**Tests.** `TestSubrangeHasTheGapReasonsOfTheWholeRange`.

**Cost and limits.** Such a read decodes up to 8 more spans per fault. A channel without a sample in those reads as
lost. A gap after the present is still reported only if the read includes the sample before it.
