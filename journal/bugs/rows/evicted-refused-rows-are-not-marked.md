# Evicted rows with refused timestamps leave no gap after a restore

**Found by.** A review of the restore design (J16).

**Symptom.** A saved row whose timestamp lay outside those of its neighbours was evicted from the spool and then
discarded by a restore. It was counted as lost, but its time was in no gap.

**Cause.** The spool forgot the times of refused samples together with their file.

**Fix.** It keeps the newest evicted ranges, and states them before it reports the loss. Shore marks a range as lost
only if all of it follows the backup's checkpoint. If part of a range is lost, the gaps in its time are `uncertain`.

**Tests.** `TestRefusedTimestampsOfEvictedRowsAreListedAfterARestore` and
`TestEvictedRefusedRowsAreLostOnlyIfAllFollowTheCheckpoint`.

**Cost and limits.** The spool's format holds 8 ranges. At most 4 are of evicted rows, and fewer while the kept rows
have more than 4 with distant times. Joining older ones would mark all time between them as lost.
