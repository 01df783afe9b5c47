# The first backfill of a stream was ignored if its clock was behind

**Found by:** the simulation of alarms under random faults, seed 8000229.

**Symptom:** Excursions raised no alarm of their own.

**Cause:** After a change of priorities, a stream's first backfill was that of a later start. Its timestamps were an
hour back, so they counted as older than the rule. Their excursions were missed, and those around them merged.

**Fix:** A live row of any lane with a timestamp after the rule's creation shows that all later positions follow it.
Without such a row, a clear reading after a gap still ends an excursion.

**What failed:** The second part alone, which left the excursions with wrong timestamps unraised.

**Test:** `TestNewRuleCoversBackfillWithAClockBehindAfterALaterRowOfAnotherLane`, and that seed.

**Cost:** One position per device in the state. The off delay does not apply to that clear reading, so the excursion can
be raised twice.
