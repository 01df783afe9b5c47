# An older late raise turned an unacknowledged critical alarm into a low one

**Found by:** an independent, model-made test of the alarm fixes against a4617861, on real processes with simulated data.

**Symptom:** Backfill brought an excursion from before an edit of the severity. The returned critical alarm became `low`, and left
the critical list.

**Reproduction:** `rule-older-late-raise-hides-critical-alarm`.

**Cause:** An older raise replaced the shown one unless the alarm was active. Since raises have their own severity, that replaced
the severity too.

**Fix:** It also leaves an unacknowledged raise that is newer and more severe.

Readings in transit that took over an edit's raise lowered its severity in the same way. They no longer do.

**Test:** `TestOlderLateRaiseKeepsAMoreSevereUnacknowledgedAlarm` and `TestReadingsInTransitDoNotLowerTheRaiseOfAnEdit`.

**Cost:** The older raise notifies again with the severity of the alarm, as in a4617861. It is part of `alarm-episodes`.
