# Short pauses hid a dead channel

**Found by:** an independent test of alarms and access control.

**Symptom:** A source paused for 6 s every 20 s, and a dead channel had no event after 80 s.

**Cause:** The hold-off of 30 s began after 3 s of silence, although the `device` alarm needs 6 s.

**Fix:** Only silence that an alarm explains starts it. Pauses that each raise a `device` alarm still renew it.

**Test:** `TestPausesWithoutAnAlarmHideNoDeadChannel`.

**Cost:** none.
