# A watcher kept the cause `stale` of its snapshot

**Found by:** an independent test of alarms.

**Symptom:** No later event ended it.

**Cause:** The snapshot added staleness that the journal had not recorded.

**Fix:** It shows each alarm as its last event does.

**Test:** `TestJournaledAlarmsLackACauseThatNoEventWouldEnd`.

**Cost:** none.
