# An alarm stayed undetermined after shedding had ended

**Found by:** an independent test of alarms.

**Symptom:** A slow channel's alert fired while its value was fresh.

**Cause:** Only a new sample made an alarm fresh. Likewise, a value that backfill had superseded left its alarm
`normal`.

**Fix:** One function takes an alarm's staleness from the live value: at the end of shedding, when a channel returns,
when backfill supersedes the value, and when the rule or the stale limit changes.

**Test:** `TestAlarmOfASlowChannelIsAsFreshAsItsValue`.

**Cost:** none.
