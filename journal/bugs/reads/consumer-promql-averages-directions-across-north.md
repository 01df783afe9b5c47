# PromQL sometimes averaged live directions across north

An independent, model-made test of the connectors queried `avg` of two vanes at the present. With 358 and 2 degrees, some replies were 180
instead of a refusal. Its reproduction is `consumer-promql-averages-directions-across-north`.

**Cause.** The span of the values is checked by a second query, and a sample could arrive between the two.

**Fix.** A request keeps its first read of each series of a circular channel or a code, and repeats that for the same steps. The ranges of
samples need none, since a later read only has more.

**Test.** `TestSpanCheckJudgesTheValuesThatTheStatisticHasCombined`.

**Cost.** Those series stay in the worker's memory until the reply.
