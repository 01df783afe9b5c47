# A slow channel that lacked nothing had a certain `lost` gap

**Found by:** a model-made review of the design.

**Symptom:** In the simulation, damage to rows of a lane left such gaps in 48 cases on channels with an interval of a minute.

**Cause:** An extent lists the channels of all its rows together, so a lost row counted for each.

**Fix:** A loss between samples that are at most 1.5 intervals apart is `uncertain`. That is decided at the read. An exact answer needs each row's channels outside the row. A parity of the rows' channels was considered, but it covers one damaged row, and a bad block takes a hundred.

**Tests:** `TestLossIsUncertainWhereNoSampleWasDue` and `TestDamagedRowLeavesNoCertainGapInASlowChannel`. The checker now rejects such a certain gap.

**Cost:** A real loss of an additional sample, such as a refused one, is `uncertain` too. A channel without an interval that is not in every row keeps the certain gap.
