# The first runs of a whole fleet

All data is simulated. `twinsync bench --workload fleet` ran on one virtual machine of 32 cores and 125 GB, with each twin limited
to 8 threads. Each figure is from one run. Both full runs used every core, and were stopped before the comparison of history, so
they give costs and profiles, but no lag and no verdict. Profiles are 30 s of one twin.

| | Run 1: a2b8c889 | Run 2: that, with the scheduling of sites, and the changes of [slow streams](../decisions/slow-streams.md) |
| --- | --- | --- |
| From the command until 15,000 devices were registered | 51 s | 25 s |
| Changes of leader at one twin before the zone's fault | about 500 | about 440 |
| Cores per twin | 3.6 to 3.9, while decoding only a part of the readings | 2.9 with three twins, 3.8 to 4.0 with two |
| Resident memory per twin | 12.1 to 12.4 GB | 8.7 to 8.8 GB |
| Live heap per stream | 1,810 bytes | 1,830 bytes |
| Disk writes per twin | 94 MB/s, with a zone down | 17 MB/s, before the zone's fault |
| Cores of `bench`; gateways; devices; links | 3.5; 5.8; 5.3; 0.8 | 7.5; 6.5; 7.0; 1.0 |

| Share of a twin's CPU | Run 1 | Run 2 |
| --- | --- | --- |
| Applying entries | 22% | 31% |
| Of that: decoding; the digest | 5%; 12% | 12%; 9% |
| Maintenance of history | 21% | 15% |
| Pebble's compactions | 10% | 4% |
| Writing snapshots | 6% | under 1% |
| Garbage collection | 1% | 8% |

| Live heap per stream in run 2 | Bytes |
| --- | --- |
| The adaptive predictors' history; filters; other state of decoders | 390; 300; 370 |
| Live values, open rollups and their definitions | 375 |
| The published view and its undo log | 115 |

## What the runs found

| Finding | Evidence | State |
| --- | --- | --- |
| The Go client built a client of every procedure, per node and site | `bench` held 22 GB, and spent 38% of its CPU marking and 13% building them | Fixed: pools share stubs |
| The block cache held nothing, because the memtables reserve all of it | 14% of a twin's CPU was Snappy under seeks | Fixed |
| The migration of rollups sought once per stream, also for new devices | 4 to 6% | Fixed |
| Maintenance seeks twice per stream after an outage, and copies each device's state every 30 s | 9% | Open |
| Every stream writes its rollup within seconds of each tenth minute | 2.5 s of 15.5 in a benchmark that crossed such a time, or about 2 µs per stream. That would be 7 core-seconds for the fleet. Neither run crossed one. | Open |
| 30,000 connections of devices get five heartbeats a second | A third of the gateways' CPU, and 30% of the devices' | It is the product's cost, and limits the harness |

## 1,000 small sites

`--workload fleet-small-sites --duration 72s`, with the build of run 2. The devices were registered after 27 s. A twin used 3.2 cores: 25%
in DTLS for 2,000 nearly idle gateways, 15% under the node's mutex, 12% for HTTP, and 11% in a quadratic search of the gateways' names.
The gateways took 8 cores. After the killed twin's return, the link emulators kept a socket for each redial, until the machine had no
ephemeral port left, so the run did not recover. They now keep five per route.

## A tenth of the fleet

`--sites 30 --subscribers 20 --point-reads-per-s 1500` with 7c0d5e4e, on a saturated machine: 1,567 devices and 305,000 streams. All 83
million live values and 54 million values of history were right. A twin used 0.8 cores and at most 1.7 GB, and wrote 6.8 MB/s.
