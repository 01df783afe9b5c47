# Rows that a wipe destroyed before a lane's first sample read as `no_data`

**Found by.** The simulation, once it looked up every skipped reading, and the black-box audit on real processes (seed
5503).

**Symptom.** The time before a channel's first accepted sample read `no_data` and was not `uncertain`, although it
spanned a replaced disk, and even if shore had counted pending rows there.

**Cause.** Only the device's report of a loss gave times to rows without a previous sample, and a replaced spool reports
nothing.

**Fix.** Its pending rows are `lost` from its last checkpoint on. Without a checkpoint or a known row, and after a
crash, the gaps before the first sample are `uncertain`.

**Tests.** `TestRowsOfAReplacedSpoolBeforeItsFirstSampleAreLost`,
`TestTimeOfASpoolThatWasReplacedBeforeItsFirstFrameIsUncertain` and
`TestReplacedSpoolWithOnlyRefusedRowsLeavesAnUncertainGap`. The tests of combinations now look up every skipped reading.

**Cost and limits.** Nothing bounds an uncertain gap of this kind from below, so it keeps the reason `no_data`.
