# A delay of the site network misdated all rows since the device's start

**Found by:** an independent test of the device.

**Symptom:** A device with a right clock started without a gateway. Its first heartbeats were 1.5 s late, and 153 of 200
rows were stored 1.5 s early, unmarked.

**Cause:** The device took a heartbeat's upper bound of cluster time for valid on arrival. Nothing measured the way from
the gateway.

**Fix:** The device sends a `Ping` with its monotonic time, and heartbeats carry that time forward, which bounds their
delay. Within that bound, a timeline is not moved back and a timestamp is not future. A first mapping that would move
the timeline back waits for the measurement.

**Other options:** The time could travel in `Hello`, but a gateway that is paused before it reads that would widen the
bound by the whole pause. Waiting for a fast round trip would never end on a slow site network.

**Test:** `TestDelayOfTheSiteNetworkRefutesOnlyAClockThatLeadsByMore`.

**Limit:** A wall clock that is wrong is corrected only to within the two round trips. No exchange of messages can tell
a one-way delay from an offset.
