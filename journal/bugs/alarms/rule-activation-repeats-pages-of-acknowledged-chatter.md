# The activation of `alarm-episodes` paged acknowledged chatter again

**Found by:** an independent, model-made test of the alarm fixes against a4617861, on real processes with simulated data.

**Symptom:** At the end of an upgrade, an acknowledged episode settled, and 11 single raises paged.

**Reproduction:** `rule-activation-repeats-pages-of-acknowledged-chatter`.

**Cause:** An episode from before the activation had no origin, so the next raise seemed to follow an edit.

**Fix:** The activation gives each episode its rule's present revision and description.

**Test:** `TestActivationOfAlarmEpisodesContinuesChatter`.

**Cost:** None.
