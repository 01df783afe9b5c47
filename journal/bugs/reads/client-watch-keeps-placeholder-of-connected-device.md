# A watch kept the result of a planned device after it had connected

**Found by.** An independent test of the clients.

**Symptom.** `plant/t2/bearing_*` stayed undetermined beside `plant/t2/bearing_1`.

**Cause.** Only the snapshot knew of planned devices.

**Fix.** The feed and its cursor hold them. At the registration, the result is reported as removed, unless a stream has
its name.

**Tests.** `TestWatchFollowsPlannedDevices`.
