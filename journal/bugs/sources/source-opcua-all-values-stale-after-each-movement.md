# Constants were stale after each movement

**Found by:** an independent test of the connectors.

**Symptom:** With one tag moving for 2 s in 8, a constant was stale in 53 of 120 reads. No release had this bug.

**Cause:** Every silence after an activity counted as a possible stall for 5 s.

**Fix:** Not once the source has rested for 5 s in total, with punctual changes on both sides. A minute of activity
restores the wait.

**Test:** `TestSourceThatRestsKeepsItsConstantsFresh`.

**Cost:** the first rest is still stale for about 3 s, because it looks like a stall. A stall of an intermittent source
looks like a rest, and is corrected afterwards.
