# A late change left held samples that it contradicted

**Found by:** a review of the journal and the documents.

**Symptom:** Those of an earlier session, and those older than a minute, stayed good in history.

**Cause:** Each session had its own memory of one minute.

**Fix:** A session inherits it, and a first value that differs withdraws the samples from its timestamp on. The memory
holds a million samples of all tags together. A reload or restart still clears it.

**Test:** `TestFirstValueOfASessionWithdrawsTheSamplesThatItContradicts`,
`TestBacklogWithdrawsEveryHeldSampleThatItContradicts`.

**Cost:** 8 bytes for each remembered sample. A source's clock that steps back by an hour can withdraw an hour of a
constant's samples, in place of a minute.
