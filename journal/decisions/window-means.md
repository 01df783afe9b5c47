# Means, completeness and gaps

All data here is simulated or written by tests.

## Problem

Four wrong answers were reproduced with the first release:

| Input | Result | Right |
| --- | --- | --- |
| 10 s of 4,020 kW at 10 Hz, then one 0 with an interval of 60 s | Mean 3,979 kW | 670 kW |
| 359.8 and 0.2 degrees in turn | Mean 180 ± 0.5 | North |
| 3000 kW, then 3 MW after a change of unit | Mean 1501.5 MW | No common mean |
| 4 s lost of 10 s; a healthy 10-minute channel in 5-minute windows | Gaps gave 0.58 and 1.00, windows 1.00 and 0.50 | One figure |

The cause was one: a summary knew neither how long a sample holds nor what it means, so windows had
their own gap rule, and the statistics counted samples.

## What was built

`coverage` takes two consecutive samples and returns where the first stops holding and where a gap
starts. History's gaps, completeness and the weights are all read from that. A summary is a run of
samples with one definition and no known hole. Its last timestamp stays apart, because its weight depends on what
follows. A lost or pending range makes its rollups stale, as backfill does, and the rebuild splits summaries there.

A random test derives each window from the gaps of the whole history, in steps, for decoded and stored windows,
intervals from 20 s to 23 minutes, and both kinds of hole. It passed 5,000 cases. Its one failure was the
test's: time 0 was the retention horizon, where the missing predecessor of a sample is rightly no gap.

## Options rejected on paper

- **Averaging unit vectors for directions.** It needs no unwrapping, but its error grows without limit as the
  resultant shrinks, so it has no usable bound, and a pitch of -5 becomes 355. Shifting each value to the nearest
  end of the arc so far is exact while the values fit in a half circle, in any order. It merges like a sum, and keeps the
  linear bound. Beyond a half circle the answer depends on where one cuts, so there is none.
- **Keying rollups by unit.** A gap would then be reported for kW while the channel was in MW. One timeline whose summaries
  name their channel list gives both the series and the gaps.
- **Holding a channel without an interval for its previous spacing.** Regular samples would get equal weights, but a
  summary's first sample would depend on the summary before, which backfill changes. The constant 250 ms makes a live
  rollup and a rebuilt one equal. It overweights the last 10 Hz sample before each gap by 150 ms.
- **Decoding a whole gap threshold around every read.** The first release stopped at 60 s, which was the cause of the 0.50.
  A daily counter would decode 72 hours of its lane, so the neighbours of slow channels come from rollups.

## A wrong decision: extremes of the window's own samples

The extremes first left out the sample that holds from before a window, so that they would not change for existing
clients. On real processes a 10-minute channel then gave a mean of 9.83 ± 0.5 with a minimum of 10, and a 60 s channel
91.7 with a minimum of 100. The Prometheus API derives a point's bound from the extremes, so that bound did not cover the
held reading. All three statistics now cover the same samples. A window that starts with a sample is unchanged.

Windows also took samples with estimated times without saying so. A summary has two more flags for that: for any
sample, and for the last one, which alone can hold into the next window.

## Cost

Before and after ac41bf4, alternately, with `GOMAXPROCS=4` on a 32-core machine that other jobs kept busy.

| Benchmark | Before | After |
| --- | --- | --- |
| `BenchmarkApply/rows=5/parallelism=1`, ns per reading | 141, 122, 151 | 142, 155, 161 |
| The same without the codec's share | 34, 28, 34 | 39, 45, 44 |
| `BenchmarkReadDayOfWindows` (600 turbines, one goroutine), ms | 277, 296, 287 | 317, 514, 388 |

About 10 ns per reading is 0.5% of a core per farm. The likely cause, not profiled, is that a summary grew from 80 to 168
bytes and no lane's state is in the cache. The day of windows stays under its target of 1 s. Neither was optimized.

## Stored rollups

Version 1 summaries cannot be converted, since they lack the weights. Their keys stay, and mark their window as stale, so a
read is right at once. Maintenance rebuilds six windows per device and pass, newest first. The test on bytes of version 1
found that it skipped the summary inside the snapshot.
