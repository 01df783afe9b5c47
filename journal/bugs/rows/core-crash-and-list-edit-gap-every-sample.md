# A crash and a list edit in one outage left a gap after every sample

**Found by.** An independent test of the change that gives each channel its own crash gap. No release had the bug.

**Symptom.** A 1 Hz channel without an interval had 10 gaps for one crash.

**Cause.** The former list's range ends at the first live sample after the outage, and every distance above 250 ms
within it counted as the crash. A channel that had joined a lane without samples was also taken for an old one of that
lane.

**Fix.** Without an interval, only the distance after the last sample before the crash counts. A joined channel is
marked as such in an empty lane too.

**Tests.** `TestCrashAndListEditInAnOutageLeaveOneGap`.

**Cost and limits.** If such a channel's last samples before a crash had refused timestamps, a downtime below its gap
threshold leaves no gap.
