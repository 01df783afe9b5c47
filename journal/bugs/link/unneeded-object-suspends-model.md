# A model's download stayed suspended behind an object that no node needed

**Found by:** reading. It has no reproduction of its own.

**Symptom:** With model devices, no model arrived until the next revision.

**Cause:** A revision's object suspends a model. If the replica lacks it, it timed out only when a node asked for it again, and a device that has disconnected never does.

**Fix:** The timeout runs in every tick.

**Test:** `TestModelResumesAfterAnAbsentObjectThatNoNodeNeeds`.

**Cost:** None.
