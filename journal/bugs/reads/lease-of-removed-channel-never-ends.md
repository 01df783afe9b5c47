# The lease of a removed channel had no announced end

**Found by:** seed 8000200 of `TestWindowsAndLeasesUnderRandomFaults`.

**Symptom:** A leased channel left its device's list and returned. Its values then had the nominal bound, while the last
announcement still gave the lease's.

**Cause:** A new list drops the lane's leases and announces that as `reconfigure`, which can name only the new list's channels.

**Fix:** A `lease_end` with the old list announces the end for the removed channels.

**Test:** `TestRemovalOfALeasedChannelAnnouncesTheEndOfItsLease`. The seed passes.
