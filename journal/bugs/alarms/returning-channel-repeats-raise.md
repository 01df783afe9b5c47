# A returning channel raised its last reading again

**Found by:** seed 13100228 of `TestOperatorsUnderRandomFaults`.

**Symptom:** The checker found a second raise within one excursion.

**Cause:** An acknowledgement removed the alarm of a removed channel. The channel returned while its last value was fresh, and the
new point evaluated that reading again.

**Fix:** A point that a channel list creates starts with the next reading.

**Test:** `TestReturningChannelDoesNotRaiseItsLastReadingAgain`.

**Cost:** The alarm is undetermined until that reading. It needs the capability `alarm-episodes`.
