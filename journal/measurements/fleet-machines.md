# The fleet on separate machines

All data is simulated.

## The question

`twinsync bench --workload fleet --seed 11` does not fit one machine of 32 virtual cores:

| One run each | dfd16591, Intel Xeon | The first changes of [the fleet's load](../decisions/fleet-load.md), AMD EPYC |
| --- | --- | --- |
| Values checked, all right: live; history | 279 million; 320 million | 96 million; 310 million, and the drain did not finish |
| `high` fresh | 44% | 3% |
| Blind time: before any fault; longest | 24 s; 49 s | 28 s; 118 s |
| Failed point reads | 62,999 | 122,628 |
| Cores per twin with a zone down; memory | 5.8 to 6.0; 10 GB | 4.3 to 4.7, with most readings undelivered; 10 GB |
| Cores of devices; gateways; links; `bench` | 6.1; 5.4; 1.1; 3.0 | 7.8; 6.7; 2.1; 2.5 |
| Share of the run without an idle core | 56% | 57% |

Is a twin that has eight cores to itself blind too, or is that the harness's doing? No single machine can tell, so the
twins get three machines, and the sites and readers as few as keep them from saturating.

The first such run left a second question: what keeps the two twins that never failed from serving while the third returns?

The harness of `fleet-small-sites` does not fit 32 cores either, so the same machines measure those twins too.
Last, do six twins halve the load of three, and do the figures hold with other seeds?

## Method

Each twin has a virtual machine of 8 AMD EPYC cores and 32 GB, with TLS and 40 ms between zones. Five or six more such
machines, in zone `b`, run the sites and the readers. The tunnels of the virtual network take 1.1 to 1.5 cores of the
twin in zone `b`, which the figures exclude.

    twinsync bench --json --workload fleet --seed 13 --deployment deployment --part I/6 --start-time T

A script kills the twins of zone `a` with SIGKILL at T + 52 s, and starts them at T + 90 s. Cores are a twin's CPU time
over intervals of 6 s. The harness takes about 22 cores: devices 8, gateways 6, links 1.4 and `bench` 6. So it still does
not fit beside the twins on 32.

## The fleet

Every row is one run. Each checked 320 million history values and every live value that was read, and none was wrong.
Runs 1 to 4 are the [cumulative changes](../decisions/fleet-load.md#what-was-changed), on seed 11. Runs 5 to 7 are of
75a3e378, on seeds that no change was tuned on. Blind time is the longest of any site, in seconds.

| Run | Blind: without a fault | The zone dies | 60 sites return | The zone returns | Failed point reads of 1.8 million | Cores with the zone down: zone `b`; zone `c` | GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3.7 | 7.1 | 10.7 | 35.7 | 524 | 5.6 to 6.0; 3.4 to 4.0 | 9.4 |
| 2 | 9.8 | 3.0 | 5.7 | 9.7 | 360 | | 10.8 |
| 3 | 2.1 | 1.8 | 2.1 | 10.2 | 63 | 4.6 to 5.3 | |
| 4 | 0.7 | 1.7 | 1.4 | 1.7 | 7 | 4.9 to 5.4; 3.3 to 4.0 | 6.8 |
| 5, seed 12 | | 20 | | | 9,817 | | |
| 6, seed 13 | 0.7 | 1.6 | 3.3 | 1.9 | 0 | 4.3 to 5.2; 2.3 to 3.8 | 6.9 |
| 7, seed 13, six twins | 0.8 | 1.7 | 1.5 | 0.7 | 0 | 2.7 to 3.5; 1.7 to 2.5 | 3.7 |

- Runs 1 and 2 had 120 Go clients for the point reads, and the later runs 24.
- Run 5 failed, with a longest blind time of 47 s. The hypervisor withheld 2.8 cores of zone `b`'s twin on average, with
  stalls of 8 s, so the run says nothing about eight whole cores. With a zone down, nothing can replace a stalled twin.
- In run 6, the zone's death blinded one site for 1.6 s. The other five parts had at most 0.8 s. The 3.3 s and the 1.9 s
  are of a site of 600 turbines that had not lost its link; no other site exceeded 1.6 s.
- Run 6's twin in zone `b` used 4.3 to 4.5 cores until the 60 sites returned, and 4.9 to 5.2 during their backfill. Point
  reads took 10 to 16 ms at the median and up to 156 ms at p99, by part. `high` was 86 to 98% fresh, the outage included.
- Run 6's returning twin was not ready after 30 s. Run 7's had caught up after about 20 s, judging by their CPU.
- Six twins lower the busiest twin's peak 1.5 times, and not 1.8. The load was the same, so this is no measurement of capacity.

## 1,000 small sites

`--workload fleet-small-sites`, one run each:

| Build | Cores per twin | Blind time at the kill | Restart until ready |
| --- | --- | --- | --- |
| Before `/servingz` took a single barrier | 3.3 to 3.8 | 0.39 s | 6.1 s |
| 75a3e378, seed 12; the hypervisor withheld 0.8 to 2.2 cores | 2.1 to 3.0, and 1.2 GB | 0.58 s | 6.5 s |

## One site of 600 turbines

On one idle machine of 32 cores, at 75a3e378:

| Workload | Result |
| --- | --- |
| `gray-gateway-shore`, seeds 11 and 12 | Blind for at most 2.5 and 2.1 s. An earlier run on a busy machine had 4.6 s, and nothing was changed for it. |
| `maintenance-crash`, from the restart until fresh | A follower: 1.6 to 3.0 s. The leader: 3.9 to 4.7 s in four runs and 8.0 s in one. dfd16591 has 2.2 to 3.9 s and 4.0 to 4.9 s. The time goes to replaying the log. |
