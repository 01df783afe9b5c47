# The alarm of a narrowed rule stayed active and stale

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** The stream was fresh and normal, and its alarm counted as the worst of the site.

**Reproduction:** `rule-narrowed-alarm-stays-active`.

**Cause:** An excluded point takes no live value, so nothing cleared it, and its staleness expired.

**Fix:** It clears with a comment, also if a reading in transit raises it afterwards, and is never stale. It stays until it is
acknowledged.

**Test:** `TestAlarmOfANarrowedRuleReturns`.

**Cost:** The simulation's checker now expects this clear. It needs the capability `alarm-episodes`.
