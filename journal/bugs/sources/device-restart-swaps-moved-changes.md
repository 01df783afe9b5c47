# `time_resolution` swapped two changes across a restart

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-restart-swaps-moved-changes`).

**Symptom:** The changes 1, 2, 3 were stored as 1, 3, 2.

**Cause:** The old process moved its last change forward, and the new one moved its first backward.

**Fix:** A session's first new change of a channel is not moved before that channel's newest sample in the spool.

**Test:** `TestResolutionMovesNoChangeBeforeAnEarlierSessionsSample`.

**Cost:** With a resolution, a start reads up to 4 MiB of the spool.
