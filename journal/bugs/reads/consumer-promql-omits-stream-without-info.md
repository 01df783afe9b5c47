# PromQL functions of all samples omitted streams and expired readings silently

An independent, model-made test of the connectors killed one of two devices. `sum(irate(...))` was halved with no info. A quantile over a
range beyond retention had no warning either (`consumer-promql-omits-expired-readings-without-warning`). Its reproduction is
`consumer-promql-omits-stream-without-info`.

**Cause.** Both notes existed only on the path of the functions that rollups answer.

**Fix.** Both paths count the steps with a value in one type, `stepPresence`. Every gap but `no_data` gives the warning.

**Test.** `TestEveryRangeFunctionNamesAStreamThatItsAggregationOmits`, `TestEveryGapThatHadReadingsGivesAWarning`.

**Cost.** One pass over the steps per aggregated series, not measured.
