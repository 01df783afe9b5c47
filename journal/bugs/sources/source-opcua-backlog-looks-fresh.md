# An OPC UA backlog of over 5 s looked fresh

**Found by:** a review of the journal and the documents.

**Symptom:** Its readings got the time of their arrival, unmarked.

**Cause:** Such a timestamp was taken for a wrong clock, which looks the same.

**Fix:** It is kept, unless `timestamps` is `server`. The tag is not held for as long as it was late, the other tags
wait while the backlog advances, and the held samples that it contradicts become `no_data`. Correcting those to each new
value would take quadratic traffic.

A timestamp that is over a year old shows a clock that was never set, and is still replaced
(`TestClockThatWasNeverSetIsReplaced`).

**Test:** `TestBacklogKeepsItsTimestampsAndIsNotHeld`, `TestNoValueIsHeldAheadOfABacklog`.

**Cost:** a controller whose clock is over 5 s behind is stale until the clock or `timestamps` is set. A held tag
remembers a minute of sample times instead of 5 s.
