# Apply outside the decoder, and point reads

All data is simulated. The figures are from two vCPUs of a 32-vCPU Intel Xeon (model 207) at load averages of 30 to 90, where one binary took from 400 to
570 ns per reading within an hour. So the variants of each comparison ran at once on one vCPU, and the figures are their CPU times.

## Method

`BenchmarkFleetApply` has no shared checksums and no demultiplexer. I recorded the log entries of real twins under `bench` instead, and applied
them to many copies of each site in turn, so that no state was in the cache. The replay took 0.19 to 0.26 cores per large site at 0.5.0; the fleet has 0.28.

| Log | Copies | Per site and second |
| --- | --- | --- |
| Large: `normal`, 600 turbines of 80 channels at 10 Hz, on 4 Mbps | 3 | 480,000 readings, 7,200 frames, 32 entries |
| Small: 8 sites of 24 turbines, seven with 200 tags and one with 1,000 | 10 | 3,300 readings, 40 frames, 15 entries |

Each run printed the chain of its digests and a hash of a snapshot. Both stayed the same through every change but the new digest, and with that
capability off. I tuned on the logs that I report on.

## Each change alone

The change of CPU time from the row above, in three runs.

| Change | Large, % | Small, % |
| --- | --- | --- |
| Summaries copy no structs. Two store-forwarding stalls per reading were 30% of the live values' time. | -2.4, -2.1, -2.0 | -2.0, -1.5, -1.6 |
| Regular samples are summarized a column at a time, and a live value is written once per frame | -3.8, -3.2, -4.2 | -2.0, -0.5, -0.5 |
| An empty map is encoded without an allocation | -1.1, -1.3, -1.3 | -2.9, -3.0, -3.5 |
| [The digest covers what an entry changes](../decisions/frame-digests.md) | -10.6, -9.3, -10.2 | -23.7, -19.9, -20.0 |
| Sites share arenas, and frames' parameters stay off the heap. Garbage per reading: 28 to 17 bytes; 38 to 34. | -1.5, -1.9, -2.2 | +0.4, -0.2, +0.5 |
| The ledger is prefetched | -2.2, -1.0, -1.8 | -2.1, -0.4, -0.9 |
| All six | -20.0, -17.6, -20.0 | -30.0, -24.3, -24.7 |

The ledger's limits in one pass gained 0.2% and 1.0%, in one run. Skipping unchanged leases at an announcement was not measured alone.

| With the faster decoder too, on the same frames | 0.5.0 | Now |
| --- | --- | --- |
| Large, cores per site | 0.192, 0.256, 0.224 | 0.124, 0.161, 0.154 |
| Small, ns per reading | 491, 655, 668 | 327, 450, 437 |
| Three real twins with 9 sites of 292 turbines with 200 tags: seconds in `Apply` in 30 s, alternating runs | 1.83, 1.94, 2.09 | 1.23, 1.62, 1.51 |

That is 63 to 69% of 0.5.0 in the replays, or about 0.18 cores where the fleet had 0.28. The target of 0.13 is missed.

## What stands in the way

Shares of `Apply` now, from `perf`, with 8 workers.

| Part | Large, % | Small, % | Why it stays |
| --- | --- | --- | --- |
| The decoder | 56 | 42 | The format fixes its work. On the large site it is 0.10 of the 0.18 cores, so the target leaves the rest 0.03. |
| Live values and summaries | 11 | 9 | Each sample updates a weighted mean and variance, with two divisions. Stored rollups and the digest fix every bit of them. |
| Waiting for prefetches | 6 | 8 | A stream's summary has 336 bytes, and each frame loads it. |
| The digest | 6 | 12 | A third to a half is the audit and the batch. |
| The View, its undo log and the batch | 4 | 7 | Three copies of each value, for readers that must not wait. |
| The ledger | 3 | 4 | |
| Routing, the demultiplexer, allocation and the rest | 14 | 18 | No part has over 2%. |

## Tried and not kept

One run each.

| Change | Large, % | Small, % | Why not |
| --- | --- | --- | --- |
| The regular samples a row at a time | -1.6, against -3.6 by column | -2.0, against -1.5 | |
| Profile-guided optimization, on the profile of the same logs | -2.8 | -2.5 | The first build takes 3.5 minutes of CPU, and the profile ages. |
| Transparent huge pages for the heap | -3.3 | -6.2 | Go has no setting for it. It is what a kernel set to `always` gives. |
| No prefetch of summaries; prefetch into the second-level cache; prefetch four columns ahead | -1.4; -0.7; -0.7 | +1.0; +1.6; -1.9 | Within the noise. The loads are limited by bandwidth, wherever they stand. |
| Counting qualities with `bytes.Count`, and a branchless encoding of the batch | -0.1 | -1.9 | It needs `unsafe`. |

## Alarms

`BenchmarkSiteSecond` has a rule on each of 48,000 streams, and takes about 0.015 cores. Against 0.5.0, in three runs with three variants on one vCPU:

| Case | Before | After |
| --- | --- | --- |
| Widened | +10 to +14% | -4 to +1% |
| After a gap | +12 to +19% | -2 to +1% |
| Nominal | +13 to +16%; +2 to +4% with two variants | The same |

While a lane had rows to backfill, each frame searched for the end of a rule's former revision, though it was known. The nominal case depends on the
cache, so its likely cause is that a point has grown to 496 bytes. That was not isolated. It costs at most 0.003 cores.

## Point reads

The Go client combines concurrent reads into one request. If that named two streams of a site, the twin listed and searched all of the site's planned
devices for unregistered ones. `BenchmarkSharedPointReads` has 18 streams on 11 sites of up to 600 devices, without a socket. Each time is a third of that of three variants on one vCPU.

| Change | µs per request | Bytes |
| --- | --- | --- |
| Before | 229, 258, 247 | 78,700 |
| Named streams are looked up directly, and a local read starts no timer | 132, 154, 142 | 53,800 |
| Names are parsed once, and an epoch is formatted without `fmt` | 123, 144, 137 | 52,700 |

The real twins above served 6,000 reads a second, with few to a request. `GetSnapshot` fell from 2.3, 2.6 and 2.6 s to 2.0, 2.1 and 2.2 s, but
the connections' goroutines took 10.7, 11.6 and 11.0 s before, and 11.2, 10.9 and 11.8 s after. So that run shows no gain. Four fifths of it are `net/http`,
Connect, the interceptors and system calls, [as before](shore-cpu.md#point-reads). The gain in the fleet, whose requests are larger, is unmeasured.
