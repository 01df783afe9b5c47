# Only the last 8 crashes of an outage left a gap

**Found by.** An independent audit of recorded replies under faults.

**Symptom.** Of 12 crashes, the first 4 left no gap, and a window with 3 s of rows in 15 s was complete.

**Cause.** The spool kept lists of 8 restarts, power losses and rows that only shore had, and dropped the oldest.

**Fix.** Each spool file and each backfill segment states the last crash before its start, so there is no list of
restarts. The other two lists join their oldest elements.

**Tests.** `TestEveryCrashOfAnOutageIsReported` (100 crashes), `TestEveryPowerLossIsReportedInALaterEpoch`.

**Cost and limits.** 5 bytes per backfill segment. After a restore, intact rows between joined losses read as lost until
the refill brings them.
