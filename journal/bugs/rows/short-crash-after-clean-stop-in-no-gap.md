# Rows of a short start after a clean stop were in no gap

**Found by:** the black-box audit on real processes, with simulated data (seed 4417), and an independent, model-made test of the core (`core-power-loss-after-clean-restart-leaves-no-gap`).

**Symptom:** A start of 1 s registered, and a rollback then took its rows. Channels without an interval had no gap there.

**Cause:** Without a sample of its own, a run only labelled the gaps that history had anyway. The run before it was closed, and 1.4 s is no gap for such a channel.

**Fix:** For a channel without an interval, the time between the two runs is a gap. Archiving it is part of the capability `rough-losses`.

**Tests:** `TestShortCrashAfterACleanStopIsAGapWithoutAnInterval`.

**Cost:** None.
