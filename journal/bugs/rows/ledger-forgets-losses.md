# Dropped rows read as `no_data` after a long overload

**Found by.** A design review of gaps and alarms.

**Symptom.** Overload left 200 pending ranges, and a full spool dropped them. 132 read as `no_data`, or had no gap if
they were decimated.

**Cause.** The ledger kept 64 lost ranges and deleted older ones before history had read them. A position in no range
counts as saved.

**Fix.** Overflow joins the two oldest ranges, so a lost row never becomes saved.

**Options.** The review proposed to trim after history has read the ranges. That leaves the ledger's other readers with
the wrong answer: a lost row that arrives after all would be hidden as a repeat.

**Tests.** `TestFullSpoolMakesEveryPendingRangeLost`, `TestLostRowNeverBecomesSavedByOverflow`.

**Cost and limits.** A saved row between two joined ranges counts as lost in the ledger, so a rolled-back disk can store
it a second time, with an estimated time.
