# Renumbering states renamed the past

**Found by.** An independent, model-made test of clients. The reproduction is
`client-renumbered-states-relabel-history`.

**Symptom.** After `Running` moved from 1 to 2, its past hour read as `Idle`.

**Cause.** Windows took their names from the newest list, and files of rollups did not tell lists with different
`states` apart.

**Fix.** Each time carries the `states` that it was written under. A block has their hash as an element to which no
summary refers. 0.5.0 ignores it, as a twin of that release did on real processes, so it needs no capability. A changed
hash would have made 0.5.0 drop the rollups, and a new series would have doubled every window of an export.

**Tests.** `TestStatesKeepTheNumberingThatTheyWereWrittenUnder`, `TestStatesKeepTheNamesThatTheyWereWrittenUnder`.

**Cost.** 8 bytes per code and day. Expired windows of 0.5.0 take the list that was in use at their time, which is wrong
for rows that were imported after a renumbering, and can be for the minutes around it.
