# An alarm stayed normal on a value that backfill had superseded

**Found by:** an independent test of the core.

**Symptom:** A failed sensor was not reported for the length of its interval.

**Cause:** Backfill made the value stale, but not the alarm's copy of that time.

**Fix:** The alarms of the device take their staleness from the values again.

**Test:** `TestAlarmOfASlowChannelIsAsFreshAsItsValue`.

**Cost:** none.
