# A timestamp that was ahead moved readings past a rule's edit

**Found by:** the simulation of rule edits under random faults.

**Symptom:** After one refused timestamp in the future, the edited rule evaluated the rest of a backlog from before the
edit. With a clock up to 2 s ahead, a live reading and its backfill copy got different rules. Both missed or invented
alarms.

**Cause:** A reading inherited the revision of the one before it, even if that one's timestamp was refused. And a revision
ended at the edit's cluster time, although later timestamps had already arrived.

**Fix:** An accepted reading does not inherit the revision of a refused one. A revision lasts at least through the live
value at the edit.

**What failed:** Without any inheritance from refused readings, the simulation missed alarms after a clock stepped back.
Refused readings therefore still inherit, and backfill now does so across a gap too.

**Test:** `TestFutureTimestampMovesNoLaterReadingPastAnEdit`, `TestEditFollowsALiveValueWhoseClockIsAhead`.

**Cost:** None.
