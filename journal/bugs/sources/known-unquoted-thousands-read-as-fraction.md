# `1.500` was saved as 1.5, although its file disproved that

**Found by:** a review of the journal and the documents.

**Symptom:** `1.500` before `"7,5"` between commas was stored as 1.5, and the error did not say so.

**Cause:** The point was assumed at once.

**Fix:** The record waits for a deciding number until the input ends, has been idle for 0.5 s or has grown by 64 MiB. A
later contradiction names the lines that were read under the assumption.

**Test:** `TestScenarios/ambiguities.txt`. `TestDisprovedAssumptionNamesTheEmittedLines`.

**Cost:** a live pipe can wait 0.5 s once. `1.500` no longer decides `"1,375"`.
