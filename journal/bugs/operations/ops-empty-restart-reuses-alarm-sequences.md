# Twins that started empty reused alarm sequences

**Found by:** an independent test of the operator's tools.

**Symptom:** `--through` with an earlier number acknowledged an unseen raise.

**Cause:** Only a rollback made the sequence jump.

**Fix:** So does the first registration that names another epoch. Only the events before it, such as those of the plan,
count from 1.

**Other options:** Starting every site from cluster time would give all users sequences of 16 digits.

**Test:** `TestDeviceOfAnEarlierEpochMakesAnEmptySiteSkipSequences`.

**Cost:** none.
