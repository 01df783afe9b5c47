# `alarm list` sorted each site by itself

**Found by:** an independent, model-made test that followed the manual.

**Symptom:** A critical alarm followed another site's low ones.

**Cause:** The twins merge sites only under a total limit.

**Fix:** The command sets one.

**Test:** `TestAlarmListHasOneOrderForAllSites`.

**Cost:** None.
