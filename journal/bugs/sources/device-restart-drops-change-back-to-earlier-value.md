# A restart dropped a change back to an earlier value

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-restart-drops-change-back-to-earlier-value`).

**Symptom:** Of the changes 1, 0, 1 around a clean stop, the last was missing.

**Cause:** Any equal earlier sample within the tolerance counted as its first copy.

**Fix:** The tolerance applies only to republished messages or after a crash, and only until a channel's first new
change.

**Test:** `TestReturnToAnEarlierValueIsNoRepeat`.

**Cost:** None.
