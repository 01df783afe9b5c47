# A sequence from before a restore hid or acknowledged new raises

**Found by:** an independent test of the known caveats.

**Symptom:** After a restore had set the clocks back, a poll missed a raise, and `--through` acknowledged it.

**Cause:** A sequence above the journal's end was accepted.

**Fix:** `after_sequence` and `through_sequence` above the end are refused. Nothing that survives such a restore knows
the higher numbers, so they cannot be continued.

**Test:** `TestSequenceBeyondTheJournalAcknowledgesNothing`.

**Cost:** A program that passed a huge `through_sequence` must pass 0.
