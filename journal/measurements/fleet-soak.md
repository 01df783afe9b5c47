# One hour of the fleet with faults

All data is simulated. [The second hour](#the-second-hour) is of the present release.

## Result

The soak **missed its targets of freshness, and `bench` failed.** It is one run, of d204b2e4 with the first of
[the later changes](where-time-goes-fleet.md#the-changes).

| Target | Measured |
| --- | --- |
| Every value right | History: 9.54 billion values, none wrong or missing; 17,666 unsaved readings were on device disks that faults replaced. Live: 16.9 billion, with 845 reports of P1, which [point to the checker](#the-845-reports). |
| `high` fresh for 99.9%, outages of links and devices aside | 94.9 to 96.8%, by part. |
| 99.5% on every site | No site. The best has 99.25%, the median 98.25%, and the site of 600 turbines at 10 Hz 84.9%. The longest blind time is 48 s. |
| Flat memory | Nearly. A twin has 7.1 to 7.4 GB after 10 minutes, 7.3 to 7.6 after 50, and 8.4 at the end, with a peer down. The peak is 8.9. On the busiest twin the heap's profile has 4.5, 4.7 and 5.1 GB after 7, 30 and 58 minutes. |
| Flat counts of files | Descriptors are flat, at 360 to 870, with peaks of several thousand after a pause or a partition. The data directory grows from 460 to 1,630 files and 8.1 GB, because nothing is sealed in the first two hours. |

Of 53.7 million point reads, 36,777 failed. The others took 9 to 12 ms at the median and 167 to 181 ms at p99.

## Method

The machines, sites and readers are those of [the table](where-time-goes-fleet.md#method), from a `fleet.json` of 3,600 s with seed 51. Storms repeat.

| Faults | What |
| --- | --- |
| Twins, 22 | Six kills, two stops, three pauses of up to 20 s, a wiped disk, two power losses, two disks slowed to 20 operations a second, three partitions (a zone, the readers' twin, one direction), and three gray links (10% loss; 400 ms with jitter and loss; 10 Mbps). |
| Twins, 2 more | A clock step of 10 minutes. And, unplanned, a full disk. |
| Regions, 3 | 60 sites lose their links for 40, 120 and 40 s. A twin fails during each. |
| Sites, 127 | One every 28 s, each on another site, of 18 kinds. Gateways are killed, stopped, paused, isolated or lose packets on the LAN. Links are cut, slowed, lossy or have a lower MTU. Devices are killed, paused, wiped, rolled back or diverge, or have a slow disk or a clock step. |

Never were two twins failed on purpose at once. The disk of `twin-1` had only 8 GiB, since only that volume could lose power. It filled after 3,453 s, the twin
stopped with its message, and it stayed down. `bench` reports that as a failure for every site, and compared history on the other two.

A twin was ready 22 s after a stop of 10 s, 48 to 94 s after the other single faults, and 128 and 204 s after a kill of 38 s during a regional outage.

## Where the stale time is

This counts the seconds in which a site had any stale `high` stream, without its own faults. The hypervisor withheld 0.6 to 1.2 cores of each twin on average, and over
2 cores for 11 to 25% of the hour.

| Share | When | Cores withheld from a twin that was needed, over 30 s |
| --- | --- | --- |
| 39% | The last 150 s, with `twin-1` stopped | Up to 3.2 |
| 27% | 300 s from the third regional outage, with `twin-3` killed and catching up | Up to 2.8 |
| 9% | The first regional outage, with `twin-1` killed | Up to 3.8 |
| 25% | All else | |

So the fleet has too little slack on two twins of 8 cores when one of them loses a third. A stall probably also leaves readings to backfill, which adds load:
363 million readings were backfilled, and the three regional outages explain about 75 million. In the median half minute 0.3% of the sites were stale. In the short runs that was mostly repairs on
VSAT. So even calm periods may not reach 99.9%. Twins with reserved cores are unmeasured.

## The 845 reports

Each says that a client received a value for a time at which the checker has no reading. The reports list 36 of them, on 9 sites. I looked each up in history,
which had been compared in full with what the devices wrote: all 36 are there, with the same time and number. The other 809 were not listed, and so not checked.

| Listed | Circumstance | Cause, from the code |
| --- | --- | --- |
| 32 | A tag with a period of 60 s, whose next scan fell into a kill, a wipe or a rollback of its device. History's next sample is 120 s later. | `bench`'s live truth holds the scans that the device never made. `Truth.release` keeps only a channel's newest old reading, so the missed scan displaces the one that is still current. |
| 4 | Point reads of the last values from before an outage of 120 s, on one site. | Probably a race. Subscribers' times jump by 120 s at the return, which voids the margin of 10 s that `truth.Release` leaves for a read in flight. |

The checker was [corrected later](../bugs/operations/bench-reports-right-values.md).

## The second hour

**The question.** Shore now degrades by priority, and `bench`'s truth is corrected. Does an hour of the whole fleet with faults keep `high` fresh for 99.9%, with no report of a
wrong value? One machine cannot answer it: the twins need 24 cores and the harness about 22.

**Method.** One run of b21284bf with seed 52, on the same kind of machines, with the same sites and readers. The faults are a little fewer and milder: no power loss, clock step or
full disk of a twin. The hypervisor withheld 0.1 to 0.3 cores of each twin on average, and at most 1.7 over 30 s, which is less than in the first hour. So the two are no strict comparison.

| Faults | What |
| --- | --- |
| Twins, 20 | Eight kills of 5 to 38 s, two stops, three pauses of up to 20 s, a wiped disk, a disk slowed to 20 operations a second, three partitions (a zone, the readers' twin, one direction), and two gray links |
| Regions, 3 | 60 sites lose their links for 40, 120 and 40 s. A twin is killed during each. |
| Sites, 126 | One every 28 s, of the same 18 kinds, on sites of at most 100 devices |

| Target | Measured |
| --- | --- |
| Every value right | 9.54 billion of history and 16.9 billion live ones, with no report. 2,818 unsaved readings were on device disks that faults replaced. All six parts exited with status 0. |
| `high` fresh for 99.9% | 99.74, 99.80, 99.89, 99.91, 99.92 and 99.93% by part: **missed**, with a mean of 99.87% |
| 99.5% on every site | 299 of 300. The worst has 99.46%, and the median 99.92%. The longest blind time is 6.1 s. |
| Flat memory and files | 6.8 to 8.0 GB throughout, with a peak of 8.7. Descriptors are at 360 to 870, and 2,400 after a partition. |

None of 55 million point reads failed; their p99 was 91 to 133 ms. All replicas were ready 12 to 25 s after a restart, 12, 16 and 25 s after the kills of 38 s, and 45 s after the wipe.

**What stands in the way.** This counts the seconds in which a site had a stale `high` stream, without its own faults.

| Share | When |
| --- | --- |
| 17% | The 50 s after a twin's disk was wiped, while it copied 300 sites |
| 14% | The 50 s from a twin's pause of 12 s. The machine with the longest blind times lost 4 cores then, and its devices wrote up to 5.3 s late. |
| 6% | A kill during a regional outage |
| 63% | Spread over the rest of the hour, at most 5% in any 50 s |

The two parts under 99.85% are those whose simulated devices wrote over 3 s late, which counts as lag. The median site has 99.94% on LTE, 99.90% at 300 ms and 99.87% on VSAT, where
[a repair](where-time-goes-fleet.md#the-table) takes a tag of 1 Hz past 2 s.
