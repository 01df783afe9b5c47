# Returned rows of a removed channel left its alarm active

**Found by.** The seeded simulation: seed 15003005 of `TestDenseRandomFaultsWithLimits`. All data is simulated.

**Symptom.** A spool dropped rows, a channel left the list, and an older copy of the disk then returned those rows. Their excursion stayed active until it was acknowledged, although later readings had ended it.

**Cause.** The point that had evaluated those later readings was removed with its channel. Its successor took the returned rows for the newest.

**Fix.** Rows that a checkpoint has passed raise late alarms on such a point, marked as possible repeats, and leave its state.

**Test.** That seed, in `TestReturningDiskCopiesThatOnceFailed`.

**Cost.** It needs the capability `alarm-episodes`.
