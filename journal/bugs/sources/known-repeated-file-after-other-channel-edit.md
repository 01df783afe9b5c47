# Editing one channel stored the other channels' repeated rows again

**Found by:** an independent test of the known caveats.

**Symptom:** A file of 100 rows was repeated after the unit of `y` had changed, and again after `y` was removed. The
unedited channel `x` had 192 and then 282 samples.

**Cause:** Repeats were recognized by one digest per row, which covers every channel's name, unit and type.

**Fix:** The spool also compares each sample with the earlier sessions' rows that it still has, by channel name, unit,
time and number. A row stays whole if one of its channels had only another value at that time, because it is then a
further reading within one timestamp.

**Other options:** A stored digest per sample would take as much room as the rows themselves. Row digests stay for the
rows that the spool has deleted.

**Test:** `TestStoredSampleIsARepeatWhateverItsRowHolds`.
