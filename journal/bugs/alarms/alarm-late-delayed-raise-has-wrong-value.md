# A raise whose delay spanned a gap had the value of another reading

**Found by:** an independent test of alarms.

**Symptom:** The journal gave 179.02 ± 0.05 for a time at which the reading was 140.

**Cause:** The delay ended among live readings of which only a summary was left, with their last value.

**Fix:** The summary also keeps their range. Such a raise has its midpoint, and a bound that covers it.

**Test:** `TestBoundOfARaiseContainsItsReadingIfTheDelaySpansAGap`.

**Cost:** Two numbers per run in the state. That bound can be wider than `max_bound`.
