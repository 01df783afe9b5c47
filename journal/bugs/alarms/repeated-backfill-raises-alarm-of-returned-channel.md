# Repeated backfill raised the alarm of a returned channel again

**Found by:** the seeded simulation (seed 14200196 of the operators, in 4 of 16 timings). All data is simulated.

**Symptom:** An acknowledged alarm was removed with its channel. When the channel returned, the same excursion was raised again, late.

**Cause:** The device restarted before it had stored that its backfill was saved, and sent it again. Only a retired point skipped such rows, and the returned channel had a new one.

**Fix:** Any point without a reading skips a backfill frame whose rows were all saved before it existed. That is part of the capability `alarm-episodes`.

**Test:** `TestRepeatedBackfillRaisesNoAlarmOfAReturnedChannelAgain`.

**Cost:** None.
