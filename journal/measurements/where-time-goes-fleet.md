# Where a fleet's time goes

All data is simulated.

## The questions

The workload `fleet` needs three twins of 8 cores and a harness of about 22, so [one machine of 32](fleet-machines.md) cannot answer these:

1. How far is each phase from the hardware's limit, and what do the twins wait for?
2. What breaks first above that load?
3. Does an hour with every kind of fault keep every value right, `high` fresh, and memory and files flat?
4. Do three twins carry 20 sites of 600 turbines, and six twice as many as three?

[The soak](fleet-soak.md) answers the third.

## Method

As in [the earlier runs](fleet-machines.md#method): three twins on virtual machines of 8 AMD EPYC cores and 32 GB, 40 ms apart, and six more
machines in zone `b` for the sites and the readers. A twin takes 2.66 million readings a second. Its disk writes 400 MB/s, and an fsync takes 1.2 ms.

    twinsync bench --json --workload fleet --seed 14 --duration 180s --deployment deployment --part I/6 --start-time T

**The hypervisor withheld cores in every run:** 0.1 to 3 of a twin's 8 in most phases, and up to 5.5 for half a minute. That decides the worst
blind time of a run more than any change below does. `/proc/stat` was sampled every second, so each figure can be set beside it.

## The table

Run 4 below, whose twin in zone `b` lost the fewest cores. The limits are calculated. Shares are of the 8 cores of the busiest twin, which is
zone `b`'s with all the readers, except in the restart. Sending is the kernel's time and the virtual network's tunnel. Reads are point reads, and
their ranges are over the six parts. Their limit is the round trip within a zone, about 2 ms.

| Phase | Limit, and how it is counted | 50% of the sites; 90%; the last | Read p50; p99, ms | Computing; sending; disk; idle; withheld, % | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Start until live | Twins: 0.3 s, for an election and two joins. Values: 1.4 s, for a scan, the link and a commit. | The twins were ready together, after about 5 s. Every site's values arrived within the lag limit of 2 s. | 7 to 13; 34 to 104 | 48; 21; 1; 26; 1 | 600 replicas join by a copy. That was not profiled. |
| Steady state | Median lag of `high`: 0.61 s on LTE and 0.86 s at 300 ms, for half a scan, the link, and 1.5 round trips between zones. | 0.84 s and 1.06 s. Blind: 0; 0.39 s; 2.0 s | 7 to 26; 189 to 215 | 47; 23; 1; 25; 2 | A repair on VSAT takes a 1 Hz tag past 2 s. The 2.0 s are a stall of that site's machine. |
| A zone dies at the peak | Blind 0.2 s: 0.23 s to elect and 0.6 s to resend, less a margin of 0.6 s. | Blind: 0; 0.68 s; 1.65 s | 6 to 25; 44 to 154 | 50; 21; 1; 23; 3 | Links of 300 ms. Without the machine that stalled, the last has 0.87 s. |
| 60 sites return | 0.12 to 0.9 s: three trips over the link. | Live after 0.9 s; 1.6 s; 1.7 s. Other sites blind: 0; 0.19 s; 1.3 s | 9 to 20; 87 to 156 | 54; 26; 1; 16; 2 | Links of 300 ms, with 50 to 200 keyframes to send. |
| Backfill, 14.9 million readings | About 13 s on the tightest link: 0.34 MB at 214 spare kbps. The twins need 9 core-seconds. | 4.9 s; 9.4 s; 14.9 s, to within 2.5 s | The same | 52; 23; 1; 20; 1 | 47 turbines of 1,000 tags on 282 kbps. |
| A twin restarts after 38 s | 19 s: 90 s of log at 1.4 cores, on the 6.6 that new entries leave. With a snapshot from the moment of the kill, 8 s. | Ready after 67 s. In run 1, 296 sites were ready after 65 s and the last after 88 s. The median is unmeasured, because `/metrics` timed out. | 8 to 19; 51 to 124 | 65; 13; 2; 16; 4 | More work. The sites at 10 Hz have the longest logs, and a site's `high` lanes decode on one core. |

The twins are busy, or idle between the bursts of each second's scan. They wait for neither disk nor network, at 4 to 53 MB/s of writes and up to
58 MB/s sent.

| Cores, from profiles | `Apply` | Point reads and HTTP | Subscriptions | Raft | Log and history | Link | Collector and scheduler | Total |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady state | 1.60 | 1.24 | 0.30 | 0.35 | 0.24 | 0.27 | 0.29 | 4.31 |
| A zone down | 1.54 | 1.12 | 0.41 | 0.32 | 0.16 | 0.19 | 0.34 | 4.11 |
| Backfill | 2.05 | 1.07 | 0.45 | 0.40 | 0.29 | 0.27 | 0.30 | 4.87 |
| The restarted twin | 4.42 | 0.14 | 0 | 0.32 | 0.54 | 0.13 | 0.28 | 5.87 |

Of `Apply`, 38% is decoding and 22% the digest. No other part has over 13%.

| Mean number that wait, in execution traces of 2 s in run 3 | Steady state | Backfill |
| --- | --- | --- |
| Apply jobs, for a slot of the scheduler | 9 | 36 |
| Goroutines, for a processor | 44 | 74 |
| Of those, decoding workers after a yield | 0.5 | 0.7 |
| Subscriptions, in the barrier of a heartbeat | 207 | 209 |
| Reads and subscriptions, for a peer's digest | 95 | 111 |

## All runs

Each checked 740 to 880 million live values and 400 to 480 million of history, and none was wrong. Blind times are the longest of any site, in seconds.

| Run | Build, seed | No fault | The zone dies | The 60 are live | Others meanwhile | During the restart | Ready, s | Cores: a zone down; the first 5 s of backfill |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 071b0b5d, 13 | 2.7 | 0.9 | 2.7 | 12.3 | 7.8 | 83 | 4.6; 5.3 |
| 2 | With longer turns, 13 | 3.2 | 2.3 | 1.7 | 1.0 | 11.8 | 97 | 4.4; 5.4 |
| 3 | With the next three changes, 13 | 1.9 | 0.9 | 1.5 | 2.6 | 4.2 | 70 | 4.8; 5.5 |
| 4 | The same, 14 | 2.0 | 1.6 | 1.7 | 1.3 | 4.8 | 67 | 4.1; 5.0 |
| 5 | The same with 8 slots instead of 6, 14 | 1.6 | 1.2 | 1.7 | 3.1 | 2.6 | 72 | 4.2; 5.2 |
| 6 | 6 slots, and one rebuild at a time, 15 | 2.8 | 0.8 | 2.3 | 1.5 | 1.3 | 87 | 4.3; 5.2 |
| 7 | All changes (f0ba1956), 16 | 0.9 | 4.4 | 6.1 | 3.2 | 2.0 | 66 | 4.6; 5.4 |

The blind times of 7 s and more came while a surviving twin lost 2 to 3 cores, and only on the two largest sites at 10 Hz. In run 7, zone `b`'s twin
lost 1.4 to 1.9 cores around the zone's death, and the ten-minute rollups of all 3.7 million streams were written 8 s after it.

## The changes

For a gain alone, one twin replayed a copy of the same 53 s of log, without peers or readers. The trials alternated. I give the cores withheld too.

| Build | Seconds | Core-seconds | Peak GB | Core-seconds withheld |
| --- | --- | --- | --- | --- |
| Without the first four changes | 27.2, 16.1 | 106, 89 | 6.7, 6.6 | 63, 2 |
| With them | 16.1, 14.3, 12.8, 16.1 | 80, 72, 67, 80 | 5.1 to 5.2 | 10, 4, 1, 13 |
| With earlier views during the replay | 26.8, 17.1, 15.6 | 96, 89, 84 | 6.5 to 6.6 | 69, 12, 3 |
| With equal turns | 15.8 | 79 | 5.3 | 11 |
| With a yield every 500 µs | 14.0 | 76 | 5.2 | 1 |
| With all four, and transparent huge pages | 18.9, 13.3 | 77, 64 | 5.2 | 19, 11 |

| Change | Cause | Gain alone |
| --- | --- | --- |
| A site's turn grows with its live readings, from 5 to 200 ms (2767808f) | Equal turns put every shortage on the largest sites. | None in the replay. Other sites' blind time at the return fell from 12.3 s to 1.0 to 3.2 s in six runs, but run 1 also lost the most cores then, and run 2 was blind for 11.8 s later. Not proven. |
| No undo log beyond 256 unverified entries (53f3ed87) | Each replaying site held 64 copies of its changed lanes. | 1.4 GB, and about 15% of the replay's CPU. |
| A site with a backlog yields every 5 ms (14620d91) | In the trace, yields cost workers 0.5 to 0.7 s a second. | None in the replay, which has no reads to wait behind. Unmeasured with reads. |
| Gateways' sessions are indexed by site (a898ab04) | Each site's status scanned all 6,000 sessions twice. | The scans of sessions took 0.11 to 0.15 cores with 1,000 small sites, about half of it for this. The run after the change failed in the harness. |
| One rebuild of rollups at a time, instead of four (85264a4f) | After the soak's regional outages, maintenance took 1.1 to 1.3 cores. | Unmeasured. A run of three minutes has too little history. |
| One site at a time searches for rollups to seal (f0ba1956) | All sites did so together, 30 s after a start and at the end of each partition. | Maintenance on the restarted twin, 25 to 35 s after its start: 0.8 and 1.0 cores before, 0.1 after. The work is only spread out. |
| Rejected: all 8 cores as slots | The restarted twin had an idle core. | `Apply` got no more than 4.1 cores, and the twin was ready no sooner. |

## Beyond the load

**Readers.** With 59,000 point reads a second and 600 subscribers, no read failed and no value was wrong. The client combines more reads per request, so
the busiest twin took only 0.5 cores more. What broke was the restart: the twin took 119 s, with 2 to 4 cores withheld, and `bench` failed for the two
largest sites. One run.

**Data.** Sites of 600 turbines at 10 Hz, three of them in a storm, with a twin killed at the peak. There is no delay between the twins. 100 subscribers and
15,000 point reads a second, one run each, at f0ba1956. No value was wrong.

| Sites, twins | `high` p99 by site, ms | Blind | Cores per twin | Cores withheld from a survivor |
| --- | --- | --- | --- | --- |
| 10, 3 | 11,000 to 22,000 | 23 s | 3.2 to 3.7 | 5.5 in the last 30 s |
| 10, 3, on other machines | 492 to 683; 3 sites under 550 | 0 | 2.8 to 3.8 | Up to 1.1 |
| 20, 3 | 14,000 to 31,000 | 84 s | 5.2 to 6.1 | 0.1 to 1.5 at the peak, and then 4.4 |
| 20, 6 | 517 to 1,076; 4 sites under 550 | 0.1 s | 2.7 to 3.8 | Up to 3.2 |

`Apply` breaks first. It takes 0.28 cores per site, so 20 need 5.6 cores and get about 4.1. The twins fell behind before the kill, and `bench`'s drain made no progress for
30 s. All history had arrived when it was compared. Six twins carry 20 sites at the CPU that three need for 10, which is twice the load, but neither
met 550 ms on every site. So the ratio of capacities under that limit is unmeasured.

**1,000 small sites** take 2.2 to 2.4 cores per twin, are blind for 0.39 s at a kill, and a twin is ready 4.3 s after its restart. That is one run, with only the first change.

## What stands in the way

| Target | Obstacle |
| --- | --- |
| Ready 10 s after a restart | The limit itself is 19 s. A replay costs as much as ingestion, and a twin gives it 4.4 cores, of which new entries take 1.7. Snapshots twice as often would save about 7 s (calculated), and double their 9 MB/s. Only a copy of the peers' live state, 1.1 GB, avoids the replay. A wiped twin copied that and 20 minutes of history in 85 s. |
| 60% CPU in backfill | The readers' zone takes 4.1 to 4.8 cores before it, and 1.5 of them are reads with no part above 0.35. The other survivor stays under 4.2. Readers would have to spread over zones, at 40 ms more. |
| No blind time when 60 sites return, and 1 s at a zone's death | With a zone down, every value waits for the digests of both survivors, and a 1 Hz tag behind 300 ms has 0.6 s of margin. Any stall of either machine shows. Reserved cores were not available. |
| One core for 1,000 small sites | The link takes 0.5 to 0.7 cores for 6,000 sessions, Raft 0.4, `Apply` 0.3, and the collector and scheduler 0.35. It needs fewer sessions and entries per site, which is a change of the protocol. |
| 20 large sites on three twins | `Apply` would have to take half as long. |

Sealing is unmeasured at this size, because the first partition ends after two hours.
