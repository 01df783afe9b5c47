# A slow channel's backward timestamp got no warning after a restart

**Found by.** A review of [the earlier fix](../rows/edge-backward-time-after-restart-unreported.md).

**Symptom.** The write returned nil, and the reading did not become live.

**Cause.** The device looked for a channel's newest time only in the spool's last 4 MiB, because the write waits for
that.

**Fix.** Whenever a log file is full, the spool stores each channel's newest time in `newest.times`.

**Tests.** `TestNewestTimeOfASlowChannelOutlastsAnyNumberOfRows`.

**Cost and limits.** The file is not synced. Without it, the limit of 4 MiB applies as before.
