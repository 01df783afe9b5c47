# Dropped rows of a split decimated frame read as `no_data`

**Found by.** The simulation: `TestCapacitiesUnderRandomFaults`, seed 7001022.

**Symptom.** Five dropped rows had no `lost` gap.

**Cause.** Shore takes a decimated frame to have each channel's last sample. A skip split the rows into two frames after
decimation, and only the second had that sample.

**Fix.** Decimation keeps each channel's last sample before each such split.

**Tests.** `TestDroppedRowsReadAsLost`.
