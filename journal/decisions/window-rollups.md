# Window rollups under backfill

Figures are from simulated `storm` data on a shared 32-core AMD EPYC machine with `GOMAXPROCS=8`.

## Problem

A day of 10-minute statistics for one channel of 600 turbines must take under 1 s. Decoding it is
about 6 billion readings, so summaries must be stored. But the same reading can arrive twice: widened
and then at its nominal bound, or again after a device restart. A sum cannot drop a duplicate.

## Options that were rejected on paper

- Updating a stored summary per backfill frame. A read-modify-write counts twice when entries are
  applied again after a restart, and it still cannot recognize a duplicate.
- Remembering the time ranges that are covered. A slow channel's late reading lies inside a covered
  range without being a duplicate.
- A summary per span, merged where time ranges are disjoint. It handles outages, but not widening or
  restarts, whose backfill always overlaps.

## What was built

Live samples strictly ascend per stream, so their summaries need no deduplication. Every other sample
marks its span. A marked window is rebuilt from merged history, and the result is stored with a
fingerprint of its inputs. A stored result is a cache: if the fingerprint differs, the read decodes.

Keys are ordered by device, channel and window, so a day of one channel is one seek per device.
`BenchmarkReadDayOfWindows` took 275 ms on one goroutine, with 6.9 million rollups in the Store.

## The open window

The first version (b0428c9) rebuilt whole windows. Any backfill in the open window made its
fingerprint change with each live sample, so every read decoded it again, for up to 10 minutes. After
an outage or a restart that is the window that operators look at.

The second (ea0cf05) stores the live summaries when a backfill span closes and starts new ones. Only
the part of the window before that cut is rebuilt, once.

| `BenchmarkReadWindowAfterBackfill`, 60 devices, three runs | Time per read |
| --- | --- |
| Whole windows | 156-170 ms |
| Cut at the end of backfill | 1.4-1.6 ms |

The same commit stops decoding an ordered span at the end of the requested range. That has no part in
these figures, since the second version decodes nothing here.

## What remains slow

Until the background task has caught up with a farm-wide backfill, the first read of each stale window
decodes it: about 2.7 ms per device for 4 minutes of a `high` lane, from the first row above. Answering
from the live summaries alone would be fast and within its bounds, but counts would then differ
between replicas and from `GetHistory`.

How samples are weighted, and how lost ranges enter a rollup, is in [window-means.md](window-means.md).
