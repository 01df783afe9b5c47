# Where the time goes in a storm

600 simulated turbines with a trained model, on 195 kbps with 300 ms of delay and 1% loss. The leader is killed at the storm's peak, at 52 s.

    twinsync simulate --workload storm --kills 1 --link-kbps 195 --seed 4012 --training-seed 4111

This is one run in virtual time, which met the minimum criterion and checked all of history. A temporary patch logged each frame at
each stage, each packet, and the gateway's state at each tick. Virtual time charges no CPU time, and models disks and the replicas' network.
The resource that limits this job is the link, 24.4 kB/s, and the turbines take the place of machines.

## Phases

| Phase; a turbine has finished when | 50% | 90% | Last | Limit | How the limit is counted |
| --- | --- | --- | --- | --- | --- |
| Registration: it is saved, from the first at the gateway | 1.6 s | 2.5 s | 2.7 s | 2.3 s | 49 kB of registrations and channel list, and the delay |
| Start: all its lanes are live, from the first row | 4.9 s | 7.0 s | 7.8 s | 3.0 s | 67 kB of first frames with one row for `normal` and `low`, and the delay |
| Peak: a subscriber has its `high` row of 47 s | 0.75 s | 1.15 s | 1.20 s | 0.35 s | The delay, and one packet of 1,250 bytes |
| Failover: the same for the row at the kill | 0.81 s | 1.08 s | 1.14 s | 0.35 s | The same |
| Backfill: its record is complete, from the last row | 120 s | 213 s | 232 s | 201 s | The 4.89 MB that the devices sent for 1.08 million widened rows |

| Phase | Why the last were last |
| --- | --- |
| Registration, start | They waited for the link. Equal deadlines are served in the order of connection, and turbines 595 to 600 were the last. `high` was live for all after 1.3 s. Each first frame of the others had 44 rows on average, since the criterion allows none to be skipped. |
| Peak | They had sent a frame just before that row, and frames are 0.8 s apart. |
| Failover | The same. The fault adds nothing to these times: for the row 3 s earlier they are 0.84, 1.12 and 1.17 s. No two commits were more than 110 ms apart. |
| Backfill | They waited for the link. The last tenth owed 9.1 kB each, and the first half 8.1 kB. None began before the last row, because the nominal demand exceeds this link in any weather. |

## Lag

Means in ms over the turbines and instants whose lag is in the 45th to 55th percentile, or in the highest. An instant's lag is the age of the
subscriber's value. It is split by where the next frame spent that time, so a typical instant has only a part of the link's delay. *Sampling* is the wait
for the next row, and *device* that for the gateway's request.

| Lanes and time | | Lag | Sampling | Device | Gateway queue | Link | Retransmission | Commit | Publication |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `high`, whole run | Typical | 704 | 100 | 446 | 25 | 133 | 0 | 0 | 0 |
| | Slowest 1% | 1,456 | 100 | 540 | 52 | 355 | 407 | 1 | 0 |
| `high`, 46 to 56 s | Typical | 847 | 100 | 713 | 25 | 9 | 0 | 0 | 0 |
| | Slowest 1% | 1,731 | 100 | 714 | 39 | 358 | 521 | 0 | 0 |
| `high`, 2 s from the kill | Typical | 868 | 100 | 715 | 38 | 15 | 0 | 0 | 0 |
| | Slowest 1% | 1,897 | 100 | 714 | 48 | 358 | 677 | 0 | 0 |
| `normal`, whole run | Typical | 1,948 | 100 | 1,841 | 4 | 3 | 0 | 0 | 0 |
| | Slowest 1% | 8,386 | 100 | 8,016 | 146 | 115 | 9 | 0 | 0 |

`low` is within 30 ms of `normal` in each part. The whole path of one `high` frame, from its oldest row:

| ms | Device | Gateway queue | Link | Commit | Publication |
| --- | --- | --- | --- | --- | --- |
| Median | 414 | 28 | 362 | 14 | 0 |
| 99th percentile | 714 | 118 | 384 | 20 | 2 |

The same patch on real processes, with only 20 cold turbines on 40 kbps and a busy machine, gave a median of 9.5 ms for the commit and 35 ms at the 99th percentile.
600 turbines were not traced on real processes.

## The link's time

Rates are kbps. The lanes include their blocks' tables and checksums, and *headers* includes probes. The last three columns are shares of the gateway's ticks.

| Phase | Sending | `high` | Others | Backfill | Control | Repairs, copies | Headers | At its rate limit | Nothing queued | Filling a packet |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Registration | 97.5% | 52.9 | 0 | 0 | 120.2 | 5.6 | 11.5 | 96% | 4% | 0 |
| Start | 99.6% | 56.0 | 106.8 | 0 | 15.3 | 5.7 | 10.4 | 100% | 0 | 0 |
| Fair weather, 20 to 40 s | 94.1% | 26.1 | 143.2 | 0 | 0.6 | 2.8 | 10.9 | 83% | 12% | 5% |
| Peak, 46 to 56 s | 99.9% | 134.1 | 45.7 | 0 | 0.6 | 4.0 | 10.5 | 100% | 0 | 0 |
| Failover, 2 s | 99.3% | 127.7 | 42.9 | 0 | 0.5 | 10.0 | 12.4 | 100% | 0 | 0 |
| Backfill | 99.2% | 0 | 1.0 | 170.9 | 9.7 | 1.6 | 10.2 | 100% | 0 | 0 |

The link idles only in the margin that the allocator keeps when it restores bounds, which aims at a load of 90 to 95%. The gateway never
waited for an acknowledgement or for the link to be up.

## Bits beside the floor

| At the peak, kbps | Sent | Floor |
| --- | --- | --- |
| `high` | 134 | 93, Shannon's [lower bound](codec-entropy-floor.md#the-floor-of-high) on another seed, which is not tight for seven of the channels |
| `normal` and `low` at `max_bound` | 46 | Unknown. No predictor that was tried needs less. |
| Headers, repairs, copies and control | 15 | 9: headers of full packets, and 1% for the loss |
| The link | 195 | About 148, with the others as they are |

## What stands in the way

- **The minimum rate** is 1.3 times that floor, and the link is 99.9% busy at the peak. More than half of `high` is turbulence that is
  coded at its entropy, and [larger predictors failed](codec-entropy-floor.md#what-failed).
- **Lag** is 2 to 2.4 times the delay and a packet. Its largest part is the frame interval, which is traded for bits on purpose: on 4 Mbps
  the median is 0.4 s. The slowest 1% is one retransmission, whose round trip only copies or parity can save, for 100 or 30% more bits.
- **The start** takes 2.6 times its limit, since its frames carry the rows that have accrued. More than half of a first frame with one row is
  the segment's header, its time, the model's hash and the checksum.
- **Backfill** is within 16% of what the link needs for its bytes. It sends a widened row again in full, since [refining it](../decisions/record-recovery.md) gains least on slow links.
