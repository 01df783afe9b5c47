# An alarm kept its former stale limit

**Found by:** an audit of recorded replies.

**Symptom:** After a channel list shortened an interval, an alarm was `normal` on a value that was 48 s old, against a
limit of 2 s.

**Cause:** Only the next sample recomputed the time from which the value is stale.

**Fix:** A change of the limit moves that time by the difference, unless shedding or a new epoch has made the value
stale.

**Test:** `TestAlarmFollowsTheStaleLimitOfANewChannelList`.

**Cost:** none.
