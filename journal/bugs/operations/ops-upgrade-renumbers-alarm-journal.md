# An upgrade renumbered alarm events and undid an acknowledgement

**Found by:** an independent test of the operator's tools.

**Symptom:** Events that the third release had served got other sequences, so its `--through` acknowledged nothing.

**Cause:** Twins applied the last 25 s of that release's log with the new logic of chatter.

**Fix:** Until the first command of version 3, chatter, supervision, edits and the removal of alarms work as in version
2. The leader proposes such a command at once. 150 random scenarios with chatter, outages, backfill and shelving gave
the same events as the third release.

**Test:** `TestScenarios/version2`, whose expected events that release has recorded.

**Cost:** The former limiter stays, in `chatter_version2.go`.
