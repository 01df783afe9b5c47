# Full disks could not expire history

**Found by:** a test of the documented limits, on real processes.

**Symptom:** All three twins exited without a warning, and refused to start with a shorter `retention`.

**Cause:** A twin stopped and refused to start at the same 256 MiB, and only a running site expires history.

**Fix:** With a shorter retention than the recorded one, a twin runs down to 64 MiB. `twinsync_disk_free_bytes` and an
alert come first.

**Test:** `TestOnlyAShorterRetentionReleasesTheReservedSpace`.

**Options and cost:** A lower limit at every start would let automatic restarts use up the reserve. No manual compaction
is needed: after half of 40,000 values were deleted, one flush took a database from 719 to 423 MiB within 6 s. Whether
the reserve suffices for 600 turbines was not measured.
