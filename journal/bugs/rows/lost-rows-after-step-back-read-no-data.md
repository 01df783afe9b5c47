# Dropped rows after a step back of their clock read as `no_data`

**Found by.** The simulation: `TestCapacitiesUnderRandomFaults`, seed 7001006.

**Symptom.** The gap before the first sample after a loss read `no_data`.

**Cause.** If the samples around lost rows descend, only the time after the earlier one was marked.

**Fix.** A gap that ends at the later sample reads `lost` and `uncertain`.

**Tests.** `TestDroppedRowsReadAsLost`.

**Cost and limits.** Nothing states when the clock stepped, so at most 2 s and the gap threshold are marked.
