# An edit of the severity did not reach a stream whose clock is behind

**Found by:** an independent, model-made test of the alarm fixes against a4617861, on real processes with simulated data.

**Symptom:** With timestamps an hour behind, an excursion 80 s after an edit from `low` to `critical` was `low`.

**Reproduction:** `rule-severity-edit-skips-stream-with-slow-clock`.

**Cause:** An edit of only the severity or message starts no revision, and only the reading's timestamp selected its description.

**Fix:** A point notes the spool position from which rows follow such an edit, at the same occasions as for a revision. Those rows
have the new description.

**Rejected:** A revision for each such edit would restart running delays.

**Test:** `TestEditOfTheSeverityReachesAStreamWhoseClockIsBehind`.

**Cost:** Each point of a rule keeps a position and a time for each of its last 32 such edits, in state version 7.
