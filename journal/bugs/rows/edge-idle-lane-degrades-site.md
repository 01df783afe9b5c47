# A guard change on an idle device degraded the site

**Found by:** an independent test of the device.

**Symptom:** At 52 of 110 kbps, 160 guard changes on a device with a silent source caused 201 widenings and 152
decimations.

**Cause:** The guard's empty frame put the lane back in the gateway's queue. Its report stated the whole idle time as
its age, which the allocator took for lateness.

**Fix:** A lane without unsent rows reports at most its longest frame interval, as it already did from its next row on.
That also covers its first report after a reconnection.

**Test:** `TestIdleTimeIsNotReportedAsLateness`.
