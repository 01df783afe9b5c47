# Readings of the first 250 ms of a crash were in no gap

**Found by:** the black-box audit on real processes, with simulated data (seeds 1 and 71).

**Symptom:** On a channel without an interval, readings that a power loss had destroyed lay between the last sample and the start of the gap.

**Cause:** The hole of a crash moved the start of a gap only if the distance was too short for a gap of its own. After a longer downtime, the sample held for its usual 250 ms.

**Fix:** Without an interval, such a gap starts 1 ms after the last sample, whatever its length.

**Tests:** `TestGapOfACrashStartsAtOnceWithoutAnInterval`.

**Cost:** That sample has 249 ms less weight. Statistics that are already stored keep the former weight.
