# A silent zone

All data is simulated. The real processes shared four cores, on a machine whose other work kept its load at 40 to 150.

## The problem

In a fleet of 300 sites on seven twins, a zone that was cut off blinded the median site for 1.6 s, 90% for 3.3 s and the last for 5.1 s. A zone that was killed cost a fifth of that.

## Where the time goes

A tag of 1 Hz lags by up to 1.5 s behind 300 ms of delay, and by 1.3 s on LTE. So a gap of 0.5 or 0.7 s is free. The gateway's and the subscriber's waits overlap.

| Wait | Killed | Silent | How it was measured |
| --- | --- | --- | --- |
| The election | 0.08 s | 0.24 s | [Earlier](peer-paths.md#heartbeats) |
| The gateway notices that its replica is gone, over 300 ms of delay | 1.0 s | 1.0 s, or 1.35 s if the replica still answers | The simulation |
| The subscriber finds a twin that serves | At once | 0.3 to 0.4 s for each twin that it tries: 0.65 s at the median, and up to 1.85 s | A log of each attempt, 72 sites |
| The election, if a survivor's write takes 450 ms | | 1.5 to 2.2 s, in three to five terms | The simulation's log |

A dead twin refuses at once, and a silent one costs a timeout. The subscriber also left a healthy twin whose election took 300 ms, and then went through its list: the silent
zone, and twins that only forward to it. One round of seven takes 2.1 to 2.8 s, and the next twice that, which fits 3.3 and 5.1 s.

**The full figures did not reproduce on one machine.** With healthy disks the worst were 0.5 s at the median, 0.9 s for 90% and 1.6 s for the last. With one slow disk
they were 2.4, 2.9 and 2.9 s. So the rounds are the likely cause on loaded twins, and only a run at full size can confirm it.

## The changes

| Change | Gain alone | Cost |
| --- | --- | --- |
| A silent stream stays open while the next node is tried, and a site's hosts precede the other nodes (8fd6571e) | 120 sites, each zone paused in turn: the last site had 0.6 s instead of 1.5 s. The median and 90% stayed at 0.4 and 0.6 s. One run each. | A stream can hold a request on each node during a silence. |
| Some of a sparse link's packets go to another replica | [0.9 to 1.3% stale became under 0.03%](sparse-copies.md#results), with a fault every 15 s | See there. |
| A vote's timeout follows the disk of the voter that it needs, and a slow replica campaigns last | With writes of 450 ms: blind for 0.7 to 1.5 s instead of 1.1 to 3.2 s, in 18 simulated runs. No gain showed on real processes with 24 sites. | A split vote beside a slow disk is repeated later. |
| A node that has refused is asked again while others are silent | With writes of 150 ms, the last site had 0.8, 1.3 and 0.5 s instead of 2.1, 1.1 and 0.7 s. That is within the noise. | One more request per timeout. |

The longer vote timeout alone was worse in two of three placements (1.9 to 3.1 s): the slow replica now won, and then handed over.

Not built: asking twice as many nodes after each timeout, which multiplies the load on twins that are only late. And shorter timeouts, for the same reason.

## Results

`bench --fleet` with seven twins in three zones, of which `c` has one. A third of the links each are LTE, microwave and VSAT. a4617861 alternated with the new build on three seeds, and every
value was right. Each cell has the worst of those runs and of the zones: the median site; 90%; the last, in seconds.

| Fleet and fault | a4617861 | New | `high` fresh in the whole run |
| --- | --- | --- | --- |
| 24 sites, zones 20 ms apart, paused | 0.5; 0.6; 0.7 | 0; 0.3; 0.6 | 99.29 to 99.47%, and 99.96 to 99.99% |
| The same, isolated | 0; 0.8; 1.0 | 0; 0; 0.6 | |
| 120 sites, paused | 0.4; 0.6; 1.6 | 0; 0; 1.2 | 99.38 to 99.41%, and 99.97 to 99.99% |
| 24 sites, paused while a survivor's writes take 150 ms | 0.8; 1.3; 1.3 | 0.2; 0.7; 1.3 | 97.4 to 98.3%, and 99.3 to 99.7% |
| The same with 450 ms, one run | 2.4; 2.9; 2.9 | 2.1; 2.7; 2.8, and up to 3.4 in other runs | |

The first three rows had the first two changes only. In them, the last site has 0.5 to 0.7 s without a fault too, from [a first burst of loss](sparse-copies.md#what-is-left).

## What stands in the way

- **A slow disk that the quorum needs.** The vote, the new leader's first entry and the first commands each wait for the write in flight and then their own, because the sites share a writer.
  One traced site had its leader after 1.2 s, its first barrier after 2.2 s and fresh values after 3.3 s. Commands in the first append would save two of the six writes. That was not tried.
- **Hosts that the client cannot recognize.** If its URLs differ from the plan's, as behind `bench`'s delays between zones, it tries the nodes in the order of its list.
- The Python client and the dashboard have their own failover, which is unchanged.

## The soak's other faults

With CPU to spare, [the soak's](../measurements/fleet-soak.md) other faults of twins blind almost nobody. One run of 24 sites had 10% loss at a twin, 400 ms of delay, a one-way cut, a stop and a wiped
disk: no more than one site was blind in each, for at most 0.7 s. Three quarters of the soak's stale time came from two twins that were short of CPU.

In the simulation of one slow site, a killed or paused gateway costs at most 0.1 s, and the return of a link 0.3 to 0.9 s. A gateway that is cut off from shore costs 1.7 to 1.9 s, which is
its outage timeout with relaxed acknowledgements. At the soak's rate of faults per site, none of these can reach 0.03% of the time, so they were left.
