# An earlier run's sample had too low an age

**Found by:** an independent test of an unreleased fix, which had caused it.

**Symptom:** After a source timestamp over 65 s ahead and a restart, a value was fresh with an age of 73 s at a true one of over 100 s.

**Cause:** Shore inferred age and order from the timestamps of backfill.

**Fix:** That change is [undone](../../decisions/spool-extents.md#making-an-earlier-runs-sample-live).

**Test:** The reproduction. No Go test was added for the removed code.
