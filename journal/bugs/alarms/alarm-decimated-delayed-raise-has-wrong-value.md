# A raise between decimated samples kept the value of the earlier one

**Found by:** an independent test of alarms.

**Symptom:** The alarm showed 65.0 ± 0.1 for a time at which the reading was 80.

**Cause:** Backfill corrected a raise only if it gave an earlier time.

**Fix:** It also corrects a value that its own reading contradicts. Until then, the raise has the newest reading that
shore had.

**Test:** `TestBackfillCorrectsTheValueOfARaiseBetweenDecimatedSamples`.

**Cost:** One more event for such a raise.
