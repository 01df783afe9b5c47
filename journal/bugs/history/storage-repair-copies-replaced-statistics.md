# The repair copied replaced statistics over right ones

**Found by.** An independent, model-made test of the fixes to history. The reproduction is
`storage-repair-copies-replaced-statistics`.

**Symptom.** Late rows replaced a window's expired statistics on a twin of 0.5.0. The two upgraded twins then took that
window, and the mean of 3000 became 7.58 everywhere.

**Cause.** The repair took a higher count, with covering times and extremes, as proof that the peer's window included
the replica's own samples. Other readings of the same channel often meet that.

**Fix.** A replica takes only the windows in which it has nothing. A majority would not do: two twins of 0.5.0 agree on
the replaced statistics.

**Test.** `TestRepairReplacesNoStatistics`.

**Cost.** A window that a replica sealed only in part, under 0.5.0 or with a full disk, stays partial there, and its
completeness says so.
