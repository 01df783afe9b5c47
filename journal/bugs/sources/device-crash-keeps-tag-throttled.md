# A throttled tag stayed throttled after a crash

**Found by:** an independent, model-made test of the sources, on simulated data (`device-crash-keeps-tag-throttled`).

**Symptom:** After a crash, 7 or 8 of 15 changes were missing, without a gap.

**Cause:** The new process believed the saved sampling interval, which a modification did not update. A lost response
had the same effect.

**Fix:** Each connection requests the interval of every resumed item again, after the backlog.

**Rejected:** Saving the session at each modification costs a sync each time, and covers neither a lost response nor an
existing file.

**Test:** `TestThrottledTagIsSampledFastAgainAfterACrash`.

**Cost:** One ModifyMonitoredItems per 100 items and connection.
