# A plain selector showed the first reading of the newest timestamp

**Found by.** An independent test of reads.

**Symptom.** The same query gave 1, and 0 once a later sample was live.

**Cause.** The live value, which is a timestamp's first reading, answered all steps from its time.

**Fix.** If a span has rows at that time that did not become live, the step takes history's sample.

**Tests.** `TestPlainSelectorShowsTheLastReadingOfTheNewestTimestamp`.

**Cost and limits.** A query of the present now reads each device's index of spans.
