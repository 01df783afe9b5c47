# A restore turned a lost gap into no_data

**Found by.** An independent audit of recorded replies under faults.

**Symptom.** 4,471 rows that were lost before a channel's first sample read `no_data` after a refill.

**Cause.** The refill's report starts at position 0, and replaced every report whose positions it contained. Beyond 64
reports, one was dropped.

**Fix.** A report replaces another only if it contains its times too. Beyond 64, reports of adjacent rows are joined,
and none is dropped before the retention ends.

**Tests.** `TestEveryLossBeforeTheFirstSampleOutlastsALaterReportFromPositionZero`.
