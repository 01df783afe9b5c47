# The link alarm hid failures of running devices

**Found by:** an independent test of alarms and access control.

**Symptom:** With three of five devices off, a dead channel of a running one was never reported.

**Cause:** The link alarm withheld the reports of every device.

**Fix:** It no longer covers a device that has been heard for 30 s since the raise, and since its own last silence.

**Test:** `TestLinkAlarmHidesNothingOfARunningDevice`.

**Cost:** if the link then fails, each such device gets a `device` alarm.
