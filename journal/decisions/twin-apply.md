# The apply path

Figures are from simulated `storm` data, 600 devices, with the first range-coded codec (b04355a), on
a 32-core AMD EPYC machine that other jobs kept busy.

## Problem

Three replicas decode 480,000 readings a second each, and the whole demo must fit 2 cores. The output
must be identical on all replicas, and a point read must not wait for decoding.

## Design

Each message has a slot for its outcome. Workers fill the slots, one device at a time, and one
goroutine then reads them in message order. Announcement numbers and rejections therefore depend on
neither parallelism nor entry boundaries. A control message first drains its device's queued frames.

Workers update a private copy of the values. Readers see a second copy, which is refreshed under a
lock at the end of the entry. Published rows come from slabs: about 200 allocations per 1,800 frames.

## Cost beyond the codec

`GOMAXPROCS=8 go test -bench Apply ./internal/shore/twin`, one worker, ns per reading, two runs:

| Rows per frame | Codec alone | Apply | Difference |
| --- | --- | --- | --- |
| 5 | 66-72 | 110-112 | 40-44 |
| 1 | 151-154 | 289 | 135-138 |

I expected about 20 ns in both rows. The profile shows cache misses, not instructions: a frame touches
168 bytes per channel (value, summary, gap threshold and published value) that were last used one
frame interval ago, and with one row nothing shares that cost. In a profile of the demo the
difference was about 90 ns, which is 4% of a core. Dropping the private copy would save a quarter of
those bytes, but a changed channel list in the middle of an entry needs it. It was not built.

An index of published devices by ID made a read of all 48,000 values take 1.1-1.4 ms instead of
1.5-1.6 ms by name. It grew with every changed channel list, so it was removed (landed in b0428c9,
removed in de36001).

## Snapshots

At first the capture serialized all decoders between two entries, in parallel: 6-10 ms with 8 threads and 42 ms
with one, for 14 MB. Copy-on-write was rejected on paper: every lane is written within one frame
interval, so the same work would fall into the next 100 ms. Leaving decoders out and rebuilding them
from history would make a restart decode several minutes of the whole site.

That paper argument was wrong. With the final codec a snapshot has 39 MB, and on three twins that shared three cores the capture stopped a
site for 47 to 51 ms, and its reads with it. Only `high` lanes are written within 100 ms, the writer reaches most others first, and
work that is spread over entries blocks no read for long. Decoders are now copied on write (2058190): on one core,
`BenchmarkLiveState/Snapshot` went from 70-84 ms to 7-10 ms, and on those twins the stop to 9-15 ms. The rest is live values and summaries.

## Writes that another worker could not see

A replica stopped with "span has 0 of 1 chunks" in the `outage` benchmark. The first worker had parked
an idle segment at the start of an entry, and its Pebble batch was still open when another worker
rebuilt that segment for a frame in the same entry. The first worker now commits before the parallel
stage. The metamorphic test had missed it twice over: its entries were too small to get a second
worker, and no segment paused for the park timeout. Tests now use all workers, and it has such pauses.

## A timeout that never ran

The timeout for a schema upload first ran on the clock that advances only while messages arrive, like
the timeout for a silent device. But if the asked device dies while all others wait for its schema, no
message arrives. It now runs on uptime, and stops a minute into an outage.
