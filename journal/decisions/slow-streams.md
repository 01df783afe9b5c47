# The cost of a slow stream

All data is simulated unless stated. The machine was shared, so times vary by about 10%.

## Problem

[The first runs of a fleet](../measurements/fleet-baseline.md) had twins of 12 GB that wrote 94 MB/s, and that spent more on hashing their state
than on decoding. Each of these costs followed the number of streams, and not the readings.

## The digest

Each entry encoded every stream of every device that it named, as a snapshot does, to hash it. A turbine with 200 tags sends 106 readings a
second, and had all 200 summaries encoded for them, at about 150 ns each.

| Option | Assessment |
| --- | --- |
| Hash the structs' memory | Not built. Padding, and a negative zero that a snapshot does not keep, would make equal replicas differ. |
| Leave streams to the rotating audit | Not built. A wrong live value would be served until its device's turn. |
| Hash the lanes with a live frame, as fixed words: all of each value, and the eleven accumulators of its summary | Chosen. |

A summary's other fields, and the lanes without a frame, now wait for the audit, as idle devices always have.
`TestDigestShowsEachKindOfDifference` passes unchanged.

| ns per reading, b4f07439 alone, three alternating runs on one thread | Without | With |
| --- | --- | --- |
| `BenchmarkSlowSites/tags-200`, CPU time | 926, 915, 888 | 669, 608, 700 |
| `BenchmarkFleetApply`, ten sites of 600 turbines at 10 Hz, elapsed | 760, 725, 676 | 532, 525, 557 |

## Snapshots

A site wrote its whole state every 25 s, which for slow tags is 600 bytes per stream for 13 readings.

| Trigger | Assessment |
| --- | --- |
| The log's bytes, against the snapshot's | A site on a thin link has a small log that is as expensive to decode. By calculation, a limit that helps slow sites would let 600 turbines replay 160 s. |
| Incremental snapshots | Every stream's summary and predictor change with each reading, so little would be left out. |
| The readings since the last snapshot, per stream | Chosen, with 50. A site at 10 Hz keeps its 25 s, and one of 200 tags waits about 100 s. |

The price is a longer replay after a crash: by calculation 50 s of the fleet's readings on average, in place of 12. The goal of snapshots
under five times the frames' bytes would need 330 s, and was not taken. Sites under 1,000 streams keep 25 s, so that 1,000 small sites restart
as fast as before.

With 162a0cc4's trigger alone, each twin wrote 123 MB in 300 s, in place of 218 (`demo --fleet` with 72 turbines of 200 tags and 8 of 1,000;
one run each, at the same time). I had expected a quarter. The log and history are probably most of the rest, which I did not measure.

## Memory

The live heap is unchanged: 1,470 bytes per stream with 200 tags (`BenchmarkSlowSites`), and 1,830 in the fleet, which also has segments of
backfill and the undo log. The target of 800 is missed. The collector now lets a heap above 2 GB grow by a quarter, not double. A fleet's twin went from
12.3 to 8.8 GB resident, and its collector from 1% of its CPU to 8%, in runs that differed in other ways too.

A decoder must keep 87 rows of history per channel for as long as the device may start a filter. So a smaller predictor needs a flag in the
keyframe. As an estimate of its cost, the encoder kept the hold predictor for lanes whose channels all have intervals of 5 s or more:

| `eval`, payload bits per reading | Adaptive | Hold in slow lanes |
| --- | --- | --- |
| `tags-200`, 4 turbines, an hour | 0.832 | 0.836 |
| `tags-1000`, the same | 0.699 | 0.697 |
| SKAB's recorded pump, every tenth row | 7.23 | 7.32 |

That would save about 560 bytes per such channel: a sixth of the heap with 200 tags. It was not built. The generator's slow tags are
close to random walks, for which holding is best, and the recording has only 100 rows per file, so neither shows what a smooth slow signal
would lose. Even with it, 800 bytes also needs a smaller open rollup, which takes 248.
