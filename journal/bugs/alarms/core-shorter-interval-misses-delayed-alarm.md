# A changed interval missed, or invented, the delayed alarms of a backlog

**Found by:** an independent test of the core.

**Symptom:** An interval went from 5 s to 1 s during an outage. Five earlier readings above the threshold raised nothing.
The opposite change raised an alarm across a real pause.

**Cause:** The present channel list decided how long every reading holds.

**Fix:** A reading keeps the interval and the stale limit of its own list. Between two lists the longer interval applies.

**Test:** the alarm scenario `changed_interval`.
