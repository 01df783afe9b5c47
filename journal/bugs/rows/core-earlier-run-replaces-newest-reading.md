# An earlier run's sample replaced the newest reading

**Found by:** an independent test of an unreleased fix, which had caused it.

**Symptom:** A source's clock was set back by 8 s across a restart in an outage. Backfill made the older reading live and fresh.

**Cause:** Shore inferred age and order from the timestamps of backfill.

**Fix:** That change is [undone](../../decisions/spool-extents.md#making-an-earlier-runs-sample-live).

**Test:** The reproduction. No Go test was added for the removed code.
