# Extending a rule in an outage cleared the link alarm

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** `link` was cleared for 5 s, and notified again.

**Reproduction:** `rule-widened-rule-clears-link-alarm`.

**Cause:** A device's first rule set the time at which it was last heard to the present.

**Fix:** While `link` is active, that time is taken from its newest live value.

**Test:** `TestNoChangeOfRulesClearsABuiltInAlarm`.

**Cost:** It needs the capability `alarm-episodes`.
