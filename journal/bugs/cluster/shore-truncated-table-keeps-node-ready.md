# A running twin ignored a truncated table

An independent test of shore truncated an open table. The twin stayed ready and answered `unknown: EOF`, after which
clients do not fail over.

**Cause.** Pebble raises no corruption event for a short read or `EIO`, and repeats a failed flush forever.

**Fix.** A short read or `EIO` on a table marks the database as damaged and stops the node. A failed table write stops
the node. `ListAlarmEvents` answers `unavailable` for a store's error.

**Options and limits.** Classifying errors in each reader would miss compactions and exports, so the check is in the
file system that Pebble uses.

**Test.** `TestTruncationOfAnOpenTableIsReported` and `TestFailedTableWriteIsFatal`.

**Cost.** One transient `EIO` on a read costs a copy of the database.
