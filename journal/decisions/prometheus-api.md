# What a PromQL sample means

A control room has Grafana, whose built-in data source speaks PromQL. The engine is a library. The work is in what a
sample means, because Prometheus assumes a scrape every 15 s and no error bound. All data below is simulated.
[query-isolation.md](query-isolation.md) covers the process that runs the engine.

## Look-back

The engine repeats a series's last sample for its look-back, 5 minutes by default, which would show a stale value as
current. A short look-back fails the other way, for a channel that is sampled hourly. So the look-back is 400 days and
never decides anything: the twin states at which steps a sample holds, and a stale marker follows the last of them.

History alone was wrong at the live edge. It reports a gap after the newest sample's interval, but a `normal` value is
fresh for 10 s. The second release let a live value hold until it would turn stale. That is 2 s for `high`, so a browser
whose clock was 2 s ahead counted 10,200 of 12,000 streams. A value that is fresh now holds for the next 5 minutes.

## Long ranges: the first design was wrong

A day of one channel of 600 turbines is 518 million samples, so it must come from the rollups. The second release served
each window's mean, with a bound that covered its extremes. Every point was within its bound, and the answers were still
wrong, because PromQL computes with the values and ignores the bounds: a peak of 5,000 through a subquery was 1,400, a
state that was 1 or 3 was 1.8, and a window with one bad sample removed its stream from a sum.

| Option | Why not, or why |
| --- | --- |
| Decode everything, and stream it | A core decodes about 4 million readings a second, with the whole lane. That day takes over 20 minutes of CPU. |
| Give the engine a few synthetic points per window | Works for extremes. `avg_over_time` and `rate` count their points. |
| Round unaligned steps to windows, with a warning | It answers at other times than those asked for. |
| **Evaluate 12 functions in the twin, from whatever gives the same value** | Exact at any alignment. Only the cost varies. |

The twin combines *runs*: count, first, last, sum, extremes and the sum of the values before resets. A window is taken
from its rollup unless a step or the start of a range lies among its samples. Otherwise it is decoded into runs that end
at those times, so there is one evaluator. The function in the expression is replaced by `max_over_time` of 1 ms over the
twin's points, which leaves labels, offsets, `@` and subqueries to the engine. Only the extrapolation of `rate` is our own.

PromQL's ranges are open at the start and windows at the end. With timestamps on a grid, every window therefore starts
with a sample that belongs to the previous range. A summary keeps that sample apart. Storing it as a summary of its own
would have doubled the keys. By its layout, the run adds about 30 bytes to a rollup of 100. In the quietest of three alternating pairs of
`BenchmarkApply`, a reading cost 1 to 3% more; the other pairs, on a busier machine, differed by 6 to 51%,
and the unchanged codec in them by 3 to 60%.

A first pass decodes nothing and reports the cost of the rest, so an oversized selector is refused before it decodes.

Rollups of the second release have no run. Rebuilding them was rejected: maintenance gets a sixteenth of a core, which is
slower than a whole site writes. They still give counts, extremes and the last sample, and the rest is decoded. A day that
each release had written, read by this build on real processes, gave the exact sum, mean, count, extremes and delta.

## Counters

A decoded counter can fall within its bound, and PromQL took each fall for a reset: 41 million instead of 333. A reset
now needs the two intervals to be disjoint. That is not enough for `rate(sum(x)[1h:1m])`, where the engine sees only
values, so the steps of a declared counter also keep their running maximum, and the bound widens by the difference.

## The last seconds

Grafana states the time of an instant query, and it is often before the newest sample. That decodes each open span from
its start. `count` needs no values, and a rollup without a gap or a bad sample answers it. Other queries read the ring that
subscribers resume from, if no backfilled or late row lies there. With 150 turbines and a time 1 s ago:

| Median of 5, ms | Second release | Steps, decoded | With the ring |
| --- | --- | --- | --- |
| `sum` of one channel | 697, 1,046 | 240 | 33 |
| `sum` of 12,000 streams | An error after 5,474, 7,293 | 1,538 | 440 |

The columns come from two runs on a shared 32-core machine with a load above 60, so they are rough.

## A month

    go test ./internal/shore/api/prometheus -run X -bench LongRange/1h -benchtime 1x -count 3 -days 30

The benchmark gives one channel of 600 turbines the 2.6 million rollups and 7.8 million index entries that it has at
10 Hz, in a store in memory. On the same shared machine, with a load of 40 to 70:

| 30 days at a step of 1 h | Seconds, in 12 runs of 4 queries |
| --- | --- |
| 6 calls at a time | 2.4 to 4.0 |
| 12 calls at a time | 1.7 to 2.9 |
| The same, without the client's parsing of the reply | 1.6 to 2.9 |
| The same, with `-bench 'LongRange/^(1d\|1h)$'`, so that other queries come first | 1.6 to 2.0 |

The first three queries after the set-up took about a second longer, whichever they were. A query costs the twin 7.8 s of
CPU, so a node with fewer than 8 cores misses 2 s. A day takes 0.1 to 0.2 s.

Reading the index was 60% of the twin's time before other lanes were skipped, and is still half. The index is read only to
find backfill. A second index of just those spans would remove that half. It was not built, because stores of both
releases would need a migration that no read may precede.

## How it is tested, and wrong guesses

`TestDrawnQueriesMatchTheEngineOnRawSamples` compares drawn expressions with the unchanged engine on every sample of
`GetHistory`. 15,000 draws passed. Two earlier failures were faults of the engine: `timestamp` ignores an offset after `@`,
which the plan now folds into the time, and an `@` inside a subquery with its own `@` is misplaced when that subquery
starts at the query's time. The second remains, and gives no value at such a step.

The first version matched all labels against the live streams before reading history. A selector with `unit="kW"` then
found nothing for a channel that is in MW today. `ListStreams` now returns every unit that a channel has had.
