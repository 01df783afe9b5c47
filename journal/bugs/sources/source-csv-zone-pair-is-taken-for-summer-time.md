# `Time (CET / CEST)` was read as CEST

**Found by:** an independent test of the input formats.

**Symptom:** Winter readings were saved an hour early.

**Cause:** The last word of the name was taken for the zone.

**Fix:** A pair of abbreviations, or one of a single season outside brackets, selects no zone. The machine's zone
applies if it has such an offset at the row's time. Otherwise an error asks for `timezone`.

**Test:** `TestScenarios/zones.txt`.
