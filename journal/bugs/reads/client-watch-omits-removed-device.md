# A watch kept the last result of a removed device

**Found by.** An independent test of the clients.

**Symptom.** `condition --watch` left a stream at `false` after its device had left the plan.

**Cause.** A snapshot only omits the stream, and the Go client passed that on without an event.

**Fix.** The client adds an undetermined result for each stream that a snapshot omits.

**Tests.** `TestWatchReportsADeviceThatLeavesThePlan`.
