# A run's damaged first row was in no `lost` gap

**Found by:** the seeded simulation (seed 12 of the operators).

**Symptom:** The row lay in a `no_data` gap.

**Cause:** The start had a provisional clock of its own, so the device could state only the time of the next row. Shore took that for the lower limit too, and the range was empty. The change of the channel list mattered only as a restart.

**Fix:** Such a range reaches back to the previous run, or else by a second. Archiving it is part of the capability `rough-losses`.

**Tests:** `TestDamagedRowAtAChangeOfTheChannelListIsInALostGap`.

**Cost:** The downtime before such a run is `lost` and `uncertain` as a whole.
