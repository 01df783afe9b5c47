# A reload on a full disk counted saved rows as lost

**Found by.** An independent test of the core.

**Symptom.** History had every row, but the device reported 6 lost rows and exited with status 1.

**Cause.** Backfill repeats a live frame that follows a skip, and did not find its rows on disk.

**Fix.** The spool does not count rows that a saved frame has delivered at nominal bounds. That alone left 1 row, which
one lane gave up while another had it in flight, so backfill of a refused row now waits for the live frames of all
lanes. The count is also that of all lanes' rows together. It was that of the fullest lane, and could be too low.

**Tests.** `TestLossOfDeliveredRowsIsReportedButNotCounted`, `TestLostRowsOfDifferentLanesAreAllCounted`.
