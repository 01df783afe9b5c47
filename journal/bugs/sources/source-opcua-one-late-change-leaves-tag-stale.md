# One late change left a tag stale for minutes

**Found by:** an independent test of the connectors.

**Symptom:** 90 s after a change that was 2 s late, its tag was stale and had gaps. No release had this bug.

**Cause:** The wait decayed as slowly as for a tag that is late again and again, and its samples were 300 ms apart.

**Fix:** A lateness that does not recur ends after 30 to 50 s, and the samples keep their interval.

**Test:** `TestOneLateChangeDelaysItsTagOnlyBriefly`.
