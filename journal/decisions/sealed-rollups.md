# Sealed rollups: 25 years of statistics, outside the store

All data here is simulated. Unless stated, the machine was a shared 32-core Xeon at a load of 50 to 100.

## Problem

[Sealing the frames](sealed-history.md) left the rollups and the index of spans in Pebble: 1.3 GB a day for 600 turbines, which every
snapshot transfer, restore and backup copied whole. They expired with the frames, and 25 years of them would have taken 6 TB. Each stream
also wrote its own key at every tenth minute, inside `Apply`. A mean of a minute decoded its whole lane.

## Design

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What does a file hold? | The *results* for a range of the rows' time | Live summaries by the uptime of their writing, as for frames, are a function of the log. But a read of a month would have to find every stale window from the month's spans, and the rebuilt rollups would stay in Pebble. |
| What names it? | A hash of its contents | A hash of its inputs needs one log position for all replicas. Open spans and the ledger exist only in the state, and a restart loses a captured one. |
| How do late rows enter? | Their span marks the window stale, as before, and the next round writes the whole file again | Files of differences would depend on when each replica sealed, for good. |
| How many files? | Two hours, then a day, then 32 days | Two hours alone give 110,000 files per site, and 1.1 million seeks for a month of five channels. |
| Where is the span index? | In the file of its frames. A span with unsummarized rows also stays in Pebble until a file of rollups has them, so reads of rollups open no file of frames. | In the files of rollups it would outlive its frames by 25 years. |
| What replaces the holes, which expire? | Each summary states where a hole ends its hold. | |
| What names a definition? | Its hash | The index of a channel list is reused. |
| Does `Apply` still summarize? | Yes, with one key per lane and frame | Without it, the last hours would be decoded for each read, or a third time in the background. |

Equal contents need equal bits. A stale window was a rebuilt head and a live tail, whose cut depends on the time of the read, so sealing
rebuilds such a window whole. A rebuild also ends its summaries where live ones end, so that both add in the same order.

A late sample between two expired ones can be a copy of a sample that is gone, so it is left out, and the completeness stays low. Pending
and lost rows split summaries, so their backfill does count. Splitting at every gap would store a summary per sample of a channel that
declares a wrong interval.

## Rollups of a minute

They take 4.8 GB a day for 600 turbines, more than the frames. At 1 Hz they would be ten times the frames, by calculation, so only channels
of 4 Hz or more have them.

| Lifetime | Disk | A daily backup | |
| --- | --- | --- | --- |
| That of the frames | Twice as much | Twice as much | |
| Two days, sealed | 8% more | Twice as much | |
| **Until their two hours are sealed** | **0.4 GB** | **10% more** | They are simply the live summaries, with no further table. |

## Size

`BenchmarkSealDayOfRollups`: a day of one turbine in fair weather, scaled to a year of 600.

| Encoding | GB a year | Bytes a window |
| --- | --- | --- |
| The release's, in Pebble | 255 | 101 |
| Only the fields that differ from a prediction, in Zstandard, with the deviation added | 142 | 56 |
| **Rounded to a 64th of the bound, once the frames have expired** | **38** | **15** |

Rounding earlier would make a window disagree with its own samples, and would save 7% of the first 30 days.

## Measurements

Three alternating runs on one core against dfd16591, by the benchmarks of `internal/shore/twin`, scaled to 600 turbines.

| | Before | After | By |
| --- | --- | --- | --- |
| `Apply` at the end of a window, more per stream | 3.7 to 4.2 µs | 1.0 to 1.1 µs | One key per lane |
| Ten means of a minute of one channel | 55 to 74 s | 0.17 to 0.21 s | Rollups of a minute |
| The same with a node's block cache and warm | | 0.043 to 0.047 s | |
| The same with the summaries' slice sized at once | | 0.037 to 0.045 s | |
| A month of five channels, in the twin | 24 to 38 s | 12 to 17 s | Blocks of a day per channel |

On an idle 32-core EPYC, six runs took 0.031 to 0.035 s for the means. `BenchmarkMonthToParquet` took 8.1 to 10.3 s there on 8 cores, scaled from 60
turbines, with the twin and the client in one process. The client waits for the twin, which builds one page at a time.

Sealing 4,000 slow streams that all vary took 90 µs per stream for two hours, and 590 µs for the file of the day. That is 0.07 cores for 3.7 million.

Inlining the reader's fast path, and batches that fit a core's cache, each changed the month by less than the noise. A quarter of the burst
is left. Spreading it needs a copy of every ended summary, 350 bytes each, which snapshots and reads would have to flush; that was not built.

### Beside VictoriaMetrics

Debian's 1.79.5, with the readings rounded to multiples of twice their bounds, merged, and without its response cache.

| | twinsync | VictoriaMetrics | Run |
| --- | --- | --- | --- |
| Disk, GB a day for 600 turbines | 4.13: 3.76 of frames and 0.37 of rollups | 6.02 | The same 24 hours of one turbine, without a model; once |
| Ten means of a minute of one channel of 60 turbines, CPU | 12 to 13 ms | 7 to 8 ms | `demo --devices 60`, trained; PromQL over HTTP; three times 200 queries, above idle |
| Export of one turbine, million samples per second and core | 2.4 to 2.9 | 7.8 to 9.0 | The same processes; 528,000 samples |

## A cache of decoded columns, and no second decoder

| An hour of one channel, `BenchmarkReadHour` | First read | Again |
| --- | --- | --- |
| `high` | 96 to 172 ms | 9 to 12 ms |
| `normal` | 467 to 535 ms | 4 ms |

Charts repeat their reads, so 48 MiB of columns remove most of their decoding. The cache does nothing for an export or a first read.

A fused AVX-512 decoder of the trained predictor had saved 28% of that decoder in a prototype. It was not built. In a profile of the first 40 s
of a trained storm, the adaptive predictor took 63% of the decoding, and its largest parts are vector kernels already. So the gain would be
about a tenth, for a second copy of the decoder that must agree in every bit. An export needs twice the speed to reach 5 million samples a second.

## What went wrong

- I took diverging names for harmless, since the next round makes them agree. That round reads the old file, so a replica that lost its own
  never recovered; an independent test found it. It now adopts a peer's file whose log index is at least its own. A peer's file can be older
  and still complete, so each replica also publishes the index of its last round that left nothing to do.
- A read took the start of the oldest file for the start of retention, where a missing predecessor is no gap. A window that began with a short
  gap became complete once its frames had expired.
- One span that did not decode held up the file of all devices until their live rollups expired.
- The bound of an increase ignored resets that are smaller than the bounds. It now grows while a counter is within two bounds of 0.
- Compressing a backup's store saved 18% of it, too little for a new format.
