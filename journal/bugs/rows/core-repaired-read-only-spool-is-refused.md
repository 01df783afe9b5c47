# The first start on a repaired disk was refused as a second device

**Found by.** An independent test of [the fix](core-read-only-spool-restart-is-refused.md) that caused it.

**Symptom.** After a run on a read-only spool, the device had no live data for 13 s.

**Cause.** The read-only start had skipped ahead with a count that it could not store, so the next count was lower.

**Fix.** A start that no file records keeps listing the stored starts. Shore accepts a start that continues those with
the count that the owner has skipped.

**Tests.** `TestStartOnARepairedDiskReplacesOneThatCouldNotStoreItsCount`,
`TestStartOnAReadOnlyDiskKeepsListingTheStoredStarts`.
