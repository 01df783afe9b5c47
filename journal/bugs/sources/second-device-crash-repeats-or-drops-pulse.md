# With `time_resolution`, a crash stored a pulse twice

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-crash-repeats-or-drops-pulse`).

**Symptom:** The changes 1, 0, 1 within 350 ms became 1, 0, 1, 0, 1 for 14 to 24 of 280 tags.

**Cause:** The first change was matched with the nearest equal sample, which could be the third.

**Fix:** A tag that is not `cyclic` takes the earliest match.

**Test:** `TestRepublishedPulseIsSkippedWhole`.

**Cost:** None. The other half is open: after a crash, a first new change can still be taken for an equal stored one
within the resolution, if the server does not repeat the changes between them.
