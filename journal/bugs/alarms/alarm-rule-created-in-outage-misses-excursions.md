# Backfill overtook a new rule's guards

**Found by:** an independent test of alarms.

**Symptom:** Excursions within the bound of the threshold gave neither a raise nor an `undetermined` event.

**Cause:** The device encoded backfill before the directive arrived, and shore saved it as final.

**Fix:** Shore rejects a backfill frame with a sample that straddles a guard which the frame lacks, and repeats the
directive. Where it cannot send the guard, such a sample is journaled as undetermined. Entries of an earlier release are
never rejected.

**Test:** `TestBackfillThatOvertakesAGuardIsSentAgain`, `TestFinalSampleThatStraddlesTheThresholdIsJournaled`.

**Cost:** The rejected segment crosses the link again, a second later.
