# Chatter in backfill absorbed later raises

**Found by:** an independent test of alarms and access control.

**Symptom:** After an outage that began with 14 raises in 28 s, five excursions 10 minutes apart and a live one had no
`raised` event.

**Cause:** An episode began in the readings' time but ended only in cluster time, and live and late raises shared it.

**Fix:** Late raises have their own limiter. An episode is a range of the readings' time, up to a minute after its third
last raise. A raise outside it ends the episode and is reported. A live episode still takes the late raises within its
range.

**Other options:** One limiter that any outside raise ends would start and end an episode each time that backfill and
live frames alternate.

**Test:** `TestBackfilledChatterAbsorbsNoRaiseOutsideItsEpisode`.

**Cost:** the alarm state has version 3. Version 2 is converted when it is read.
