# A heartbeat of a new era that had waited made right timestamps future

**Found by:** a model-made reading of the code, for seed 97000079 of the seeded simulation.

**Symptom:** After a pause, a device could refuse a right timestamp until it had mapped the new era.

**Cause:** `isFuture` added the former era's delay to the new era's interval.

**Fix:** The delay belongs to the heartbeats that were heard. That seed had another cause: a new epoch ended the connection before the heartbeats with the step, and the simulation counted those as known to the device.

**Tests:** `TestHeartbeatOfANewEraThatWaitedMakesNoRightTimestampFuture`.

**Cost:** None.
