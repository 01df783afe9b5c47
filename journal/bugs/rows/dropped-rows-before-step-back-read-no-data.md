# Dropped rows before a step back of their clock read as `no_data`

**Found by.** The simulation, once its checker required a gap for a destroyed reading that is out of sequence: capacity
seed 19.

**Symptom.** A full spool dropped rows in a crash loop, later rows repeated the times before them, and the gap after
those read `no_data`.

**Cause.** If the samples around lost rows descend, the lost range ends at the next sample in time, which can be of a
later row.

**Fix.** The gaps from there to the last time of the device's report read `lost` and `uncertain`.

**Tests.** `TestDroppedRowsAmongRepeatedTimestampsAreALostGap`. Every simulation now makes that check.

**Cost and limits.** A real pause in that time reads the same.
