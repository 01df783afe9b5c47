# Where a fleet's time goes when shore is at its limit

All data is simulated.

## The questions

A scaled fleet on one machine has twins of one core, whose collector, scheduler and start behave unlike those of a real twin, and the
harness of the whole fleet takes about 22 cores. So these need separate machines:

1. Does the whole fleet keep `high` fresh on twins with two thirds and with half of the cores that it needs?
2. Where does the time of its twins go now, with a zone killed, during backfill, and at a twin's return?

## Method

As in [the earlier runs](where-time-goes-fleet.md#method): three twins on virtual machines of 8 AMD EPYC cores, 40 ms apart. Five more machines in zone `b` have the 300 sites,
200 subscribers and 15,000 point reads a second. The busiest twin of a4617861 needs 4.3 cores, so `taskset` with 3 cores is about 1.5 times the load that fits, and with 2 about twice.
Ranges are over the five parts of the harness. *Withheld* is what the hypervisor took from the 8 cores of zone `b`'s twin, in spans of 10 s. Every live value was checked, and none was wrong.

## Overload

Runs of 90 s without faults. All lanes send their keyframes together at the start.

| Build, seed | Cores | `high` fresh, % | Worst site, % | Longest blind time, s | Elections | Withheld |
| --- | --- | --- | --- | --- | --- | --- |
| a4617861, 21 | 3 | 5.2 to 5.9 | | 87 | About 880 | 0.8 to 2.1 |
| Load levels, with entries every 10 ms | 3 | 61 to 66 | | | | Up to 2.7 |
| 28ff7b54, 21 | 3 | 98.9 to 99.6 | 97.3 | 2.1 | 0 | 0.5 to 2.6 |
| f3f3c9d8, 26 | 3 | 99.1 to 99.8 | 97.1 | 2.4 | 0 | 0.1 to 0.5 |
| a4617861, 26 | 3 | 4.1 to 5.2 | 2.2 | 87 | 646 | 0.1 to 2.4 |
| f3f3c9d8, 27 | 3 | 96.2 to 99.3 | 89.8 | 4.5 | 0 | 0.8 to 1.6 |
| 28ff7b54, 23 | 2 | 75.6 to 80.0 | | | 27 | 0.3 to 0.9 |
| f3f3c9d8, 28; four parts had reported | 2 | 15.6 to 26.5 | 2.2 | 87 | 160 | 0.4 to 1.3, and 2.5 to 3.3 in zone `a` |

On three cores `normal` and `low` stayed fresh for at least 98.8%, and 8 to 49% of `normal` was sent live. With seed 27, the worst part's own machine lost 3.4 cores. a4617861 ran twice, not three times, and its backfill
made no progress before `bench` gave up, so its history was incomplete. With three fifths of the fleet it kept 76 to 83%.

On two cores both classes were shed. With seed 23 most of the stale time was in the first 40 s, and one part reported 1,446 `pending` gaps at the ends of streams, whose devices had stopped while they were shed.
With seed 28 all twins reached the highest level, and the fleet did not recover until the load ended. The two runs differ in the build and in the withheld cores, so a regression is not ruled out.
The two builds were later alternated on a scaled fleet; see [below](#the-two-builds-on-a-scaled-fleet). With four fifths of the fleet, an earlier build kept 95% on two cores and 99.3 to 99.5% on three.

| Cores, from profiles of 10 s | `Apply` | Point reads and HTTP | Subscriptions | Raft | Log and history | Link | The rest | Total |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a4617861 on 3 cores, zone `a` | 1.32 | 0.48 | 0.09 | 0.20 | 0.15 | 0.52 | 0.15 | 2.92 |
| 28ff7b54 on 3 cores, zone `a` | 0.98 | 0.12 | 0.26 | 0.33 | 0.12 | 0.14 | 0.17 | 2.11 |
| The same, zone `b` | 1.12 | 0.52 | 0.01 | 0.31 | 0.13 | 0.19 | 0.19 | 2.48 |

The link and point reads take four times as much on the collapsed twin.

### The two builds on a scaled fleet

130 sites of at most 150 devices, on twins of one core each, 20 ms apart, for 50 s with seed 31. The machine had 32 idle AMD EPYC cores, and the builds alternated.

| Build | `high` fresh, % | `normal` live, % | Backfill afterwards, s |
| --- | --- | --- | --- |
| 28ff7b54 | 90.27, 99.93, 99.98 | 21, 72, 65 | 65, 36, 39 |
| d3dfd82d | No report within 190 s, 99.90, 99.98 | 67, 46 | 69, 85 |

`high` shows no regression at this load, which is less than twice what fits, since nothing stayed shed. The later build takes about twice as long to
backfill afterwards. [The slower fall of the level](../bugs/cluster/overload-slow-fall-delays-backfill.md) after a relapse explains that.

## The table, with 8 cores

`--workload fleet --seed 22 --duration 150s`, one run, with 0.1 to 0.9 cores withheld. `high` was fresh for 99.50 to 99.95% of the time with a link, and 97.8% on the worst site. No read failed.
The limits are [as before](where-time-goes-fleet.md#the-table). Blind times and reads by phase are those of one part, so I have no 50% and 90% for them. Shares of sending, disk and waiting were not measured again.

| Phase | Limit | Longest blind time, s | Read p50; p99, ms | Busiest twin: `Apply`; reads; subscriptions; Raft; log; link; the rest | Cores |
| --- | --- | --- | --- | --- | --- |
| Start and steady state | 0 | 0 | 5.7; 46 | 1.44; 1.22; 0.15; 0.27; 0.19; 0.30; 0.29 | 3.85, from 4.31 |
| 60 sites lose their links | 0 | 0.8 | 5.1; 27 | | |
| A zone dies | 0.2 s | 0.7 | 6.2; 83 | 1.41; 1.21; 0.38; 0.29; 0.39; 0.26; 0.35 | 4.28, from 4.11 |
| The 60 sites return | 0 | 1.5 | 9.3; 83 | | |
| A twin restarts after 38 s: **ready after 10 s** | 8 s | 0.7 | 11.5; 155 | A survivor: 1.50; 0.93; 0.42; 0.56; 0.87; 0.28; 0.48 | 5.05 |
| | | | | That twin: 2.01; 0.24; 0; 0.48; 1.43; 0.30; 0.70 | 5.15, from 5.87 |

The longest blind time of any part was 2.0 s. The machines are not those of the earlier table, and hosts differ by more than the cheaper `Apply` gains: in the next run, it took 2.15 cores on one twin and 1.46 on another.

**A zone is cut off** for 11 s (seed 24, one run, the cut and the heal together). The median site was blind for about 0.3 s, 90% for at most 0.7 s, and the last for 0.97 s. An independent, model-made study of a4617861 had 1.6, 3.3 and 5.1 s.
`high` was fresh for 99.5 to 99.8%. Zone `b`'s twin used 4.9 to 5.4 cores on its slower host, and with the third twin gone its level decided, so only 82 to 86% of `normal` was live.

**20 sites of 600 turbines** on three twins of 8 cores, with one killed for 38 s (e6fb91e1, seed 25, one run, 0.1 to 0.6 cores withheld). `high` was fresh for 91.6 to 99.97% by part, and blind for at most 6.8 s, where the earlier run had 84 s.
Its p99 was 1.1 to 4.8 s by site. 60% of `normal` and 25% of `low` were live, all 960 million values of history were right, and the twin was ready after 11 s. The two worst parts had
devices that wrote 1.4 and 2.1 s late, on machines with up to 6.9 busy cores. The other three had 99.4% or more.

## What stands in the way

| Target | Obstacle |
| --- | --- |
| 99% at 1.5 times the load, in every run | Two runs of three have it, as a mean of the parts. With seed 26, most stale periods are in the first 10 s, when every lane sends a keyframe. The third run had more cores withheld. |
| 99% at twice the load | With `normal` and `low` shed, a twin still has [63% of its work](../decisions/shore-overload.md#what-a-lane-costs): `high`, readers, Raft and the link. Half of the cores do not cover that and the keyframes of the start. Only refusing live readers or decimating tags of 1 Hz would, and both make fresh values unavailable. |
| 20 large sites with a p99 of 550 ms | `Apply` takes [0.18 cores per site](apply-cpu.md#what-stands-in-the-way), so the twins degrade lanes, and the level only rises once entries wait. The run also had 40 ms between twins, which the earlier one lacked. |
| 99.9% in an hour of faults | [The hour](fleet-soak.md#the-second-hour) has 99.87%. A twin's rebuild, late simulated devices and repairs on VSAT take the rest. |
