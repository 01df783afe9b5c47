# Latency of point reads, condition events and history

Unless stated otherwise, figures are from a 32-core AMD EPYC VM that ran nothing else, with
`GOMAXPROCS=8` per process and 600 simulated turbines. The `client` benchmarks read a demo in the first
25 s after its storm button, with 20 polling dashboards (`HighLag` has none):

    go test ./client -run X -bench 'PointReads/^2000$|ConditionEvents|HighLag' -demo DIR
    GOMAXPROCS=8 go test ./internal/shore/api -run X -bench LastHour

## Point reads: the tail is not the apply path

`bench` showed a p99 of 8 to 14 ms on 8 cores against a target of 5. I expected reads to wait for the
decoding of large entries, and planned a barrier that waits only for entries with the read's device.
Temporary timers in the barrier refuted that. The p99 in ms, of one run:

| Stage | Demo on 24 cores, one replica | All of `bench` on 8 cores, two replicas |
| --- | --- | --- |
| Quorum confirmation | 2.2 | 2.9, 4.9 |
| Wait for the local fsync | 0.00 | 0.03, 0.06 |
| Wait for apply | 1.0 | 1.0, 1.9 |
| Whole barrier | 2.5 | 3.5, 5.4 |
| At the client | 6.8 | 7.6 |

An apply takes 1.3 ms at the median and 4 to 5 ms at p99, about 60 times a second, and over 90% of reads
wait for none. Removing that wait would gain at most 1 ms, so the barrier is unchanged.

The confirmation has a median of 0.3 ms and does no work, so its tail is scheduling. An execution trace
(on a shared machine) shows goroutines that stay runnable for 2 to 5 ms behind a decoder while other
processors are idle, and socket writes that take as long. That fits a guest kernel that queues a woken
thread on the waker's CPU, which I did not confirm with a kernel trace. Snapshots probably cause the rare
stalls of 20 to 30 ms.

The yields below alternated every 310 ms within one run, so that they share its noise. Client p99 in ms
at 2,000 reads a second, from when each was due; the median and range of six runs of 3,750 reads:

| Variant | Any of 32 cores | Each twin on its own 8 cores | Busy machine, three runs |
| --- | --- | --- | --- |
| Unchanged (chosen) | 5.0 (4.4-6.7) | 5.1 (4.4-5.6) | 15.2, 14.7, 17.9 |
| `runtime.Gosched` between devices | 5.5 (4.4-9.9) | 4.3 (3.9-6.3) | 13.5, 16.1, 19.8 |
| `sched_yield` between devices | 4.8 (4.3-5.2) | 4.1 (3.6-5.0) | 19.5, 14.7, 22.2 |
| Both | 5.1 (4.4-6.2) | 4.4 (4.2-21) | 24.4, 18.4, 24.8 |
| A 200 µs time slice for the twins (`sched_setattr`) | | 4.4 (3.7-7.8) | |

`sched_yield` gains up to 1 ms on an idle machine and costs up to 4 ms on a busy one, where it gives the
decoder's turn to other processes. It landed in 30dfacd and was removed in 324985a. A decoding worker per
256 bytes instead of 1,024 changed neither the apply time nor p99 (6.8 ms both).

The target is therefore not reliably met: p99 is about 5 ms with spare cores, and 7.6 to 12 ms when three
twins, 600 devices, the readers and the checker share 8. The median is 1 ms.

## Point reads on busy cores

Three twins shared three vCPUs, which is about a fleet's load per core, with 600 turbines and 2,000 reads a second from a client on its own vCPU. A fifth of
its requests were `GET /healthz`, which has no barrier and does nothing. The host had load averages of 20 to 55, and a 1 ms sleep on an idle vCPU ended
1.1 to 1.5 ms late at p99. Timers in the barrier and the collector's trace gave these causes:

| Cause | Size | Change |
| --- | --- | --- |
| Waiting for a vCPU | `/healthz` alone had a p99 of 3 to 14 ms. A read also waits for a second twin. | None helped; see below. |
| A snapshot's capture | 50 ms on all cores, every 25 s. The two seconds with the most reads above 10 ms had 45% of them. | 9 to 15 ms ([twin-apply.md](../decisions/twin-apply.md)) |
| Applying an entry | 2.2 ms at the median and 10 ms at p99, on all three twins at once | Measured after it became 28% cheaper ([shore-cpu.md](shore-cpu.md)) |
| The collector | 14 to 27 ms of marking every 5 s | None |

With one old and one new follower in the same run, the p99 was 11.7, 10.6 and 28.3 ms at the old one and 9.8, 9.5 and 20.0 at the new one. The maxima were 52, 47 and
157 ms against 20, 29 and 37. The p99 of reads stayed near twice that of `/healthz`.

One or two decoding workers instead of three, a worker per 4 kB instead of 1 kB, and a 20 ms time slice for decoding threads, so that any other thread preempts
them, each left the p99 at 10 to 12 ms in single runs. The target of 5 ms could not be tested on this host, where an empty request usually misses it.

## Condition events

`BenchmarkConditionEvents` starts at the entry's creation, so it includes replication and two fsyncs:
4.5 to 5.2 ms at the median and 8.1 to 12.7 ms at p99 in six runs. A temporary log of the leader's commit
times gave the time from commit to the client:

| Host contention (vCPU wait per run) | 0.3 s | 14 s | 125 s | 183 s | 458 s | 483 s |
| --- | --- | --- | --- | --- | --- | --- |
| Median, ms | 2.5 | 2.6 | 3.0 | 5.7 | 6.5 | 9.8 |
| p99 of 200 events, ms | 6.2 | 6.4 | 7.6 | 13.7 | 35 | 60 |

Without contention the target of 10 ms is met, and nothing was changed.

## One stream's last hour

A read decodes the stream's whole lane: predictors use other channels, and the checksum covers all of
them. Half of the time is the filters' update and prediction, which cannot be skipped. An hour touches 7
spans, and the 4 decoders of an 8-core node took two rounds. Halving spans would add about a bit per
reading to the disk, for checkpoints, and not shorten the work.

A short read that finds no other decoding now takes all of its spans at once (ba671d4). Three alternating
runs on 8 cores, in ms, from a store in memory and without live load:

| Lane | Go client, before | After | JSON, before | After |
| --- | --- | --- | --- | --- |
| `high` | 40-41 | 27-28 | 54-67 | 47-54 |
| `normal` | 144-169 | 89-91 | 175-192 | 112-118 |
| `low` | 56-64 | 33-37 | 79-93 | 60-65 |

A `normal` stream still misses 100 ms as JSON. With fewer than 8 cores, or beside another history read,
there is no burst and no gain. A burst occupies 7 of 8 cores for about 80 ms; its effect on point reads
in that time was not measured.

## Queries and `high` lag

`BenchmarkHighLag` keeps 18 clients busy with whole-site exports, one-minute windows and JSON pages.

| Cores | Exported samples a second | p99 idle, ms | p99 with queries, ms |
| --- | --- | --- | --- |
| 24 for the demo and the clients, two runs | 16 million | 373, 386 | 381, 383 |
| 8 for the whole demo, six runs | 5 to 6 million | 367-396 | 424-439 |
| 24, with host contention, four runs | 4 to 9 million | 381-516 | 425-726 |

With 8 cores per twin, queries do not raise the lag. The limit of half of the cores is per process, so three
twins on one 8-core machine take 7 cores, also from the devices and gateways, and add 50 ms.

## Point reads with the second codec

Under `bench --workload storm` on 8 cores, p99 had risen from 11-13 to 12-17 ms. The cause is the decoder. In profiles of 36 million readings it
took 228 ns for each instead of da0133f's 119, since its assembly loop is gone ([codec-cpu.md](codec-cpu.md)) and it codes scans. Frames that share a checksum
add to the wait: they are decoded one block at a time, so the goroutine that applies entries worked 2.3 times as long as before. A read waits for every
committed entry, and the barrier's p99 went from 3.0 to 8.6 ms. The collector, maintenance and subscriptions were not the cause.

    twinsync bench --workload normal --duration 22s --subscribers 1 --point-reads-per-s 1000 --seed 21

That ran on 32 cores with nothing else, three times each, alternating. The first table's host was contended, and its runs took 28 s.

| Contended host | Median, ms | p99, ms |
| --- | --- | --- |
| da0133f | 1.0-1.2 | 5.2-7.0 |
| With shared checksums | 0.9-1.0 | 7.5-9.2 |
| The same with a worker per 8 frames of a block | 1.3-1.6 | 10.4-13.4 |

| Quiet host | Median, ms | p99, ms |
| --- | --- | --- |
| 35d1448, before shared checksums | 1.1-1.2 | 4.7-6.4 |
| With shared checksums | 1.0 | 5.7-6.5 |
| The same, but the barrier does not wait for apply, which breaks P4 | 1.0-1.1 | 4.2-4.6 |
| The same with the right barrier and 60 turbines | 0.9 | 2.0-2.3 |

So 5 ms is met by a node with little to decode, and missed by about 1 ms with a whole site. I expected more workers to help. But a new goroutine starts after
0.4 ms at the median and 3.8 ms at p99 although processors are idle, and the further wake-ups took a fifth more CPU.

A barrier that waits only for entries with the stream's lane would gain at most the 1.5 ms of the third row. It would have to demultiplex entries before they
are applied, which depends on verifying their blocks, so it is not built.
