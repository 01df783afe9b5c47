# Frames expired although their rollups had failed

**Found by.** A model-made review of the design.

**Symptom.** If files of rollups could not be written for `retention`, the statistics were lost with the frames.

**Cause.** Expiry did not depend on sealing.

**Fix.** The horizon waits for the last complete round, unless the round has failed for lack of space.

**Tests.** `TestFramesOutliveFailedRollupsUnlessTheDiskIsFull`.

**Cost.** A replica that cannot seal uses more disk.
