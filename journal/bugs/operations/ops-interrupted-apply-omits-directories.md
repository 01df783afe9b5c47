# An interrupted `apply` left directories unlisted

**Found by:** an independent test of the operator's tools.

**Symptom:** Of 600 changed directories, two runs together listed 500.

**Cause:** The second run compared with the files that the first had written.

**Fix:** `apply` stores its list before it writes, and deletes it after printing. The next run adds a list that remains.

**Test:** `TestChangesOfAnInterruptedRunAreListedAgain`.
