# The bursts of different channels pushed `Write` into the future

**Found by:** an independent test of the device package.

**Symptom:** A program wrote 10 samples of each of 20 channels every 100 ms. After 15 s its timestamps were 11.9 s
ahead, unmarked, and its values stale.

**Cause:** A channel's second sample in a millisecond takes the next one, and that moved a lower limit which all
channels shared.

**Fix:** A row follows only the previous samples of its own channels.

**Test:** `TestBurstsOfDifferentChannelsDoNotAddUp`.

**Cost:** A row can now be dated before an earlier row of other channels, by the length of that one's burst.
