# A channel with delayed timestamps had its crash gap at the wrong time

**Found by.** An independent audit of recorded replies under faults.

**Symptom.** A sample held across a crash, and two intact samples had a gap between them.

**Cause.** A restart was one timestamp per device, although each channel's samples stop at their own time.

**Fix.** A crash is a property of a position. Each start states the last one that found the spool new or not closed.
When the rows between two starts are settled, shore stores each channel's own neighbouring times as an `uncertain` gap.
It interrupts a channel with an interval if a sample was due, which also fixes seeds 9400220 and 9400650. Such a gap
stays between two future samples (seed 502083).

**Tests.** `TestEachChannelHasItsCrashGapWhereItsOwnSamplesStop`, `TestCrashMakesAGapOnlyIfASampleWasDue`.

**Cost and limits.** One stored key per channel and crash. The device protocol is version 4 and the spool version 5. A
first attempt interrupted the last accepted sample in every case. Where refused samples followed it, 1 ms of jitter
became a gap (decimation seeds 19 and 26), so there only an unusual distance counts.
