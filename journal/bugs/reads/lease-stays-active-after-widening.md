# Leases were listed as active after a widening

**Found by:** the audit, with 30 simulated devices on 30 kbps.

**Symptom:** Leases stayed active for 1.2 s after the first widening.

**Cause:** Only the gateway's report revoked them. It can be lost, waits up to 200 ms for the previous one, and is held
with all other classes but `high` while the link's queue grows. So a widened frame can overtake it.

**Fix:** A log entry that announces a widening, decimation or shedding revokes all leases itself.

**Test:** `TestDegradedFrameRevokesLeasesWithoutAReport`. The audit's run was not repeated.
