# An ended alarm's alert fired after a failover

**Found by:** an independent test of alarms and access control.

**Symptom:** A dead leader's delayed post arrived after the new leader's listing, and its alert fired for 597 s.

**Cause:** The next listing came after 10 minutes.

**Fix:** The leader lists the alerts as often as it repeats them, once a minute.

**Test:** `TestAlertThatALatePostRevivesEndsWithinAMinute`.

**Cost:** ten times as many listings.
