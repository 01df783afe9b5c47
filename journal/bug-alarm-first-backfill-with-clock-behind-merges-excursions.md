# Clear readings with a clock behind did not separate two excursions

**Found by:** the simulation of alarms under random faults, seed 8000229.

**Symptom:** An excursion raised no alarm of its own.

**Cause:** After a change of priorities, a stream's first backfill was that of a later start. Its timestamps were an
hour back, so they counted as older than the rule, and the excursions around them merged.

**Fix:** Such a clear reading after a gap ends an excursion, like a reading outside the rule.

**Test:** That seed, in `TestAlarmsUnderRandomFaultsThatOnceFailed`.

**Cost:** The off delay does not apply to it, so the excursion can be raised twice.
