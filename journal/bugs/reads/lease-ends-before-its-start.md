# A lease's announced end preceded its start

**Found by:** a single sighting after a restart of all nodes. Its log is gone, so the cause is inferred.

**Symptom:** In a test of the twin, the effective time of `lease_end` was 900 ms before that of `lease_start`.

**Cause:** Both took the time of their frame's oldest row. That can be a slow channel's, or a sample that a device
supplies again. A start could likewise cover values that had the nominal bound.

**Fix:** A lease starts after the lane's earlier values. An end is not before the time since which the lane has had a lease.

**Test:** `TestLeaseDoesNotEndBeforeItsStart` and `TestLeaseStartCoversNoEarlierValue`.

**Limits:** Of overlapping leases in one lane, only the first one's start is kept. The sequence always gives the order.
