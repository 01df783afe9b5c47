# A sample that had expired between two close late ones was in no gap

**Found by.** A model-made test, which stood in the README as an expected failure.

**Symptom.** A live sample at 150 ms had expired, and late ones at 100 and 200 ms had not. History had no gap, and a window of 200 ms was complete.

**Cause.** Beyond the horizon, only the distance of two samples decided, so no evidence read as completeness.

**Fix.** A read compares the retained samples with the sealed summaries. One that has more is a hole, and so is a range whose rollups have expired or are unavailable.
A summary's weight shows whether all of its samples were an interval apart, so the end of an outage on a regular channel gets no further gaps.

| Option | Why not |
| --- | --- |
| The late rows' positions | They are consecutive with and without the sample. |
| A mark wherever an expired span overlaps a late one | Every backfill of widened rows does. |
| The time of each such sample | It keeps a key per sample beyond its retention. |
| Keep the live span as long as the late one | The late rows can arrive after it has expired. |

**Its own bugs.** Seed 6 of `TestSealingAndExpiryUnderRandomFaults` showed two. A hole at the horizon gave the time after it a certain `lost` gap, so such holes now give no reason, and end before the last
stretch that crosses the horizon. A gap up to the horizon alone made samples and windows disagree in two seeds, because a window knows only gaps that end at a sample. So an expired
sample right at the horizon, between two that are at most 1.5 intervals apart, is in no gap until the horizon moves on.
And where the rollups had expired too, a window from the late rows' own rollups was complete while the samples had gaps, so those windows are now decoded.

**Tests.** `TestLiveSampleThatHasExpiredBetweenCloseLateOnesIsInAGap`, `TestEveryExpiredSampleAmongRandomLateOnesIsInAGap`, `TestRegularLateRowsNextToExpiredOnesHaveNoGap`.

**Cost.** Samples beyond the horizon are decoded twice. On an irregular channel, the 10 minutes at each end of an outage have a `beyond_retention` gap between all of their late samples.
