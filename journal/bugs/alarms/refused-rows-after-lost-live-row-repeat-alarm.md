# Refused timestamps after a lost live row repeated an alarm, unmarked

**Found by.** A design review, and `TestCapacitiesUnderRandomFaults`, seed 7000002.

**Symptom.** A full spool dropped part of a live frame's rows. An excursion in those was raised again.

**Cause.** A refused reading is ordered by the accepted one before it. That row was lost, and the backfill frame ended
before the next one, so the reading was placed before all readings of the live frame.

**Fix.** The raises of such a frame are marked as possible repeats.

**Tests.** `TestRefusedRowsAfterDroppedLiveRowsRepeatNoAlarmUnmarked`.

**Cost and limits.** The order stays a guess. Placing the reading by its own timestamp was tried: one that was refused
as future then hid the accepted readings after it, and seed 7000247 missed alarms.

**The missing fact.** The guess also lost alarms. In alarm seed 81003007 damage destroyed the accepted rows on both sides of some refused
ones, so their last excursion was ordered before a live raise, joined it, and moved its time. Each refused row now stores its lane's last
accepted timestamp, and its tag carries that (`TestRefusedRowsBetweenLostRowsRaiseTheirOwnExcursion`). Two options were not built. Ending a
live frame at each refused row costs a frame per late change. A time for each channel is exact for rows whose refused channels were last
accepted at different times, where the least of them only narrows the guess, but its size grows with the row.
