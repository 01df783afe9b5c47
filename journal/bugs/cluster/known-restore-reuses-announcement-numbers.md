# A restore reused announcement numbers

**Found by:** a test of the documented limits, on real processes.

**Symptom:** A page token from before a restore skipped new announcements.

**Cause:** The sequence continued from the backup's counter.

**Fix:** A rollback continues it from cluster time. A page token compares sequences only within its own millisecond,
which also covers a site that starts empty.

**Test:** `TestRollbackReusesNoAnnouncementSequence`.

**Options and cost:** One number in the snapshot. A site that starts empty still counts from 1.
