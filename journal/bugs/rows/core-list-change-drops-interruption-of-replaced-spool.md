# A change of the channel list dropped a pending interruption

**Found by:** an independent, model-made checker of recorded replies, on simulated data (`core-list-change-drops-interruption-of-replaced-spool`).

**Symptom:** A device lost its disk, and a rollout then changed its lane. A slow channel's next sample lacked `FollowsInterruption`, although a reading before it was lost.

**Cause:** The marks are kept by column, and were cleared when the lane's channels changed. So were those of late and future samples.

**Fix:** They carry over by name. That changes `Apply`, and is part of the capability `rough-losses`.

**Test:** `TestFirstSampleOfAReplacedSpoolFollowsAnInterruption`.

**Cost:** None. A channel that leaves the list and returns later loses its mark.
