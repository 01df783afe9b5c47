# A watch omitted a device that was planned after its start

**Found by.** An independent test of the clients.

**Symptom.** A running watch had no result for a planned device that never connected.

**Cause.** Only the snapshot read the plan.

**Fix.** Before each message, the feed compares the node's plan with the devices that it has reported.

**Tests.** `TestWatchFollowsPlannedDevices`.

**Cost and limits.** The plan is not in the log, so nodes that have not all reloaded can disagree about such a device.
