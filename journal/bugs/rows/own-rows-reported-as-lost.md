# A start that registered again reported a loss of no rows

**Found by.** Reading the code for a lead from an independent test. It is not confirmed to be that lead's cause.

**Symptom.** After the late registration of an earlier start, the spool reported the time before the running start as
lost.

**Cause.** Shore stated the end of the running start's own rows, and the spool took that for a rollback.

**Fix.** Shore now marks a rollback itself, so the spool ignores an end in its own start.

**Tests.** `TestRowsOfTheRunningStartAreNoLoss`.
