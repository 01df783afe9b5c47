# A late raise replaced the active one

**Found by:** an independent test of alarms and access control.

**Symptom:** An alarm that was active at 150 degC was listed with the 95 degC and the time of an earlier excursion from
backfill.

**Cause:** Every raise overwrote the alarm's time and value.

**Fix:** The event has the late excursion's. An active alarm with a later raise takes only its number, and needs an
acknowledgement.

**Test:** `TestLateRaiseLeavesTheTimeAndValueOfTheActiveAlarm`.

**Cost:** none.
