# A meter's error value counted as energy if it lasted over an hour

**Found by.** An independent, model-made test of the fixes to history. The reproduction is
`storage-long-counter-fault-counts-as-energy`.

**Symptom.** A meter at 51,000 kWh reported 4294967295 for 90 minutes. Six hours had an increase of 4294970895 ± 51900.

**Cause.** A fall took back a jump only within an hour.

**Fix.** That limit is gone. A read can still end before the fall, so a jump after which the counter rests is also added
to the bound. Doing so for every jump would widen the bounds after each regular reset, and after each long gap.

**Still open.** A jump has no such bound until the next sample arrives, or if the error value follows a 0.

**Test.** `TestErrorValueThatLastsForHoursIsNoIncrease`.

**Cost.** A counter that more than doubles and then stands still has a wider bound.
