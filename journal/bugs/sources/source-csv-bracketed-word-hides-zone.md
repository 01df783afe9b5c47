# A word in brackets hid the zone in a time column's name

**Found by:** an independent test of the file readers.

**Symptom:** Rows under `Time [LT] [EST]` were read in the machine's zone, 5 hours off. 4b5a0d7 refused them.

**Cause:** The search for a zone ended at the first word that only resembles one.

**Fix:** It continues after such a word.

**Test:** `hidden_evidence.txt` in `internal/schema/record/testdata`.

**Cost:** None.
