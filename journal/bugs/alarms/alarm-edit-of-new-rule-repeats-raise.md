# An edit of a rule without readings repeated its raise

**Found by:** a rerun of an earlier reproduction, after the fix for new rules.

**Symptom:** A rule was created just before an outage and edited early in it. Backfill raised the running excursion
again.

**Cause:** The first revision's first own reading started a run, whose decision followed the edit's clear.

**Fix:** That of [the repeat after a restart](alarm-edit-after-restart-repeats-raise.md).

**Test:** `TestEditOfARuleWithoutReadingsRepeatsNoRaise`.

**Cost:** None.
