# Figures of the first release

These are the runs behind the manual of da0133f, kept as they were written, so that later figures have a reference. The
codec, the overload control and the link's capacity estimate have been replaced since. Package paths are those of that
commit.

## Performance

The data is simulated, except for two recordings marked as measured, and the link is emulated. Unless a row says otherwise, a run has 600
turbines for 120 s, 300 ms delay, 1% loss, 20 subscribers to all 48,000 streams and 2,000 point reads a
second, on 8 cores of an AMD EPYC virtual machine. Those machines' speeds vary by up to a factor of two. Every
value and all of history were checked in the same runs, with no violation. The seeds were not used for tuning, except for one threshold of the allocator.
Sizing has the figures for fleets, and failures the recovery times.

`baseline` is commit cf9f703, the first complete system. The comparison with it is from 29fc3e0, and the long run from e92bfd6. The plot, the
shares of the link, the payload table, the other lag runs and the read, CPU and Sparkplug figures are from 8f2e068 or earlier.
The codec's bits at nominal bounds have not changed since; link repair, the allocator, the speed of decoding and the admission of reads have,
and window and history reads now look beyond their range.

### The link rate that a storm needs

    twinsync bench --find-min-link --seed 11

| Storm, leader killed at the peak | kbps | `baseline` | Target |
| --- | --- | --- | --- |
| Minimum link rate | **379** | between 530 and 555 | 500: met |
| Nominal link rate | **1,133** | between 1,360 and 1,420 | 1,300: met |
| Minimum, relative to the codec's peak payload (513 kbps) | 0.74 | | 1.3: met |
| Nominal, relative to the peak payload of `delta_zstd` (1,789 kbps) | 0.63 | | 0.5: **missed** |

Both rates passed on real processes; the `baseline` ranges are from `twinsync simulate`. The minimum lies
below the peak payload because `normal` and `low` may queue for most of their 10 s. It is a cliff and depends on
the seed, so leave a margin. The search found 379 at 56d11d0. With `--workload storm-failover --link-kbps` and seeds 11 to 13, it passed 3 of 3 later runs and 370 kbps 6 of 7,
where `baseline` keeps `high` nominal for 74% of the time, and 1,133 kbps widened nothing in 4 runs at c0e756c.

    twinsync bench --workload storm-failover --link-kbps 400 --seed 11 --plot storm.svg

Link use, widened streams and lag through the storm at 400 kbps

At the peak, residuals are 85% of the link, checksums 6%, chunk tables 4%, IP, UDP and DTLS 4%, and repair 1%.

### Payload

    twinsync eval --workload storm --seed 11
    twinsync eval --trace DIR --bound-scale 4

Bits per reading at nominal bounds, with keyframes, learning and checksums. eval.md defines the columns.

| Readings | twinsync | Hold, same coder | `delta_zstd` | Dual prediction | Sparkplug B | Compressed |
| --- | --- | --- | --- | --- | --- | --- |
| `normal` | **0.56** | 0.83 | 1.33 | 8.6 | 22.9 | 11.4 |
| `storm` | **1.19** | 1.61 | 2.02 | 19.2 | 45.8 | 20.2 |
| NREL 5 MW spar, 3 devices | **1.49** | 3.22 | 4.62 | 40.1 | 96.7 | 42.8 |
| NREL 5 MW barge, gust and shutdown | **1.19** | 2.07 | 3.17 | 18.6 | 73.6 | 31.8 |
| OWI-Lab tower acceleration, measured | **4.56** | 6.63 | 11.01 | 62.4 | 126.8 | 73.0 |
| SKAB pump testbed, measured, 1 Hz | 6.47 | 6.71 | **4.66** | 25.2 | 66.1 | 66.1 |

- `normal` meets the targets of half of `delta_zstd` and a twentieth of Sparkplug. `storm` **misses** the first, at
  0.59, and the second against compressed Sparkplug, at a seventeenth. The turbulence sets the limit: a predictor
  that was given the true past still needed about 980 kbps at the peak, against this codec's 1,170.
- The spar trace meets its target of 1.50 bits. All four recordings were used in tuning. They are from NREL's pCrunch,
  OWI-Lab, and Katser and Kozitsin's Skoltech Anomaly Benchmark.
- At a quarter and at four times their bounds, every recording also needs fewer bits than hold.
- On the pump's narrow lanes with one row per frame, the checksum dominates.

Sparkplug B through Mosquitto, tuned and compressed, needed 21.5 bits per reading on the
wire in the storm, and met the lag limits at 20 Mbps but not at 16. At 4 Mbps its `high` p99 lag was 11 to 13 s.

### Lag at 4 Mbps

    twinsync bench --workload storm --seed 11      # also 12 and 13, alternating with baseline

The delay and the wait for the next sample account for 300 to 400 ms.

| `high` lag in the storm, ms | Three runs | `baseline` | Target |
| --- | --- | --- | --- |
| Median | 389, 387, 390 | 387, 384, 386 | |
| p99 | 457, 456, 456 | 453, 450, 452 | 550: met |
| p99.9 | 489, 478, 478 | 493, 479, 487 | 800: met |
| Maximum | 533, 489, 494 | 519, 519, 656 | |
| p99 of the worst turbine | 467, 463, 461 | 473, 461, 465 | |
| p99 in `fade` instead | 1,072, 1,065, 1,033 | 1,559, 1,511, 1,336 | |
| Uplink mean, with redundancy, kbps | 1,354, 1,349, 1,348 | 1,593, 1,591, 1,601 | |
| Downlink mean, kbps | 21, 21, 21 | 27, 27, 47 | 40: met |
| Cores of the three twins | 1.99, 2.00, 1.98 | 2.24, 2.12, 2.17 | |
| Point read p99, ms | 7.7, 7.6, 7.8 | 9.1, 7.9, 8.4 | 5: **missed** |

Three or four workloads ran at a time, each on its own 8 of 32 cores, with data in memory.

| Other runs | p99 | p99.9 | Maximum |
| --- | --- | --- | --- |
| `normal` | 469 | 645 | 754 |
| `storm-failover` | 544 | 751 | 879 |
| The spar trace with `--devices 600` | 892 | 1,123 | 1,762 |
| `storm --kills 4`, seeds 14 to 18 | 479 to 1,149 | 662 to 1,843 | 762 to 2,325 |

Through and after those 20 kills of leaders and followers, the worst lag was **808 ms** (target 1,200: met), with no
keyframe. The 2,325 ms came in one run's first seconds, before any kill.

### Reads

These are from a 32-core machine with 8 threads per process, during a storm with 20 dashboards. The rows marked *
were measured beside other work.

    go test ./client -run X -bench . -demo DIR
    GOMAXPROCS=8 go test ./internal/server -run X -bench LastHour
    go test -tags browser ./internal/sim/endtoend -run X -bench Dashboards -benchtime 1x

| Request | Measured | Target |
| --- | --- | --- |
| Point read | Median 1.1 ms; p99 4.4 to 6.8 ms | p99 5 ms: **missed** in half of the runs |
| Condition event, from commit | p99 6.2 and 6.4 ms; 8.1 to 12.7 ms from the entry's creation | 10 ms: met |
| All 48,000 values * | Median 33 to 60 ms in Go, 60 to 75 ms as JSON; p99 up to 195 ms | 100 ms: met at the median |
| One stream's last hour, store in memory | `high` and `low` 27 to 65 ms; `normal` 91 ms in Go, 118 ms as JSON | 100 ms: **missed** for `normal` as JSON |
| A day of 10-minute windows, 600 turbines * | 173 to 409 ms in Go, 888 to 975 ms as JSON | 1 s: met |
| Dashboard, first paint * | Median 160 to 684 ms; worst 444 ms, and 5.4 s on a saturated machine | 1 s: met at the median |
| `high` p99 under 18 heavy query clients | 381 and 383 ms, against 373 and 386 without. 50 ms higher if the whole site shares 8 cores. | No rise: met with spare cores |

One guard threshold on every turbine's `rotor_speed` costs 0.4 to 0.8 kbps. The Sparkplug publisher carries a whole
site, 413,000 metrics a second in the storm, on 0.46 cores with a `high` p99 lag of 565 ms.

Sizing has the effect of one site's queries on another.

### CPU and memory

| | Measured | Target |
| --- | --- | --- |
| Decoding, cold caches (`go test ./internal/sim/eval -run X -bench Site`) | 324 ns per reading in the storm at one row per frame; 154 ns in `normal` at five | 400 ns: met |
| Decoder state | 1.2 to 1.4 kB per stream; 2.07 kB on the spar trace | 2 kB: met, but for that trace |
| Replica, under the readers above | 0.7 to 0.8 cores; at most 640 MB | 1 GB: met |
| Device with 80 channels, Go package | 1.1% of a core, 10 MB | 2%, 30 MB: met |
| The same as `twinsync device` | 1.1% of a core; about 40 MB resident, of which 9 MB are not the binary's pages | 30 MB: **missed** |
| `taskset -c 0,1 twinsync demo --workload storm` | 1.46 to 1.53 cores; no stale stream after the first 3 s, in three runs | Real time: met |
| `bench --workload storm --devices-per-process 1`, 32 cores | 4.0 cores for the 600 processes; `high` p99 451 ms | |

### Shore roofline

This is a tenth of the ten-site load: one site in `normal` for 30 s, 20 subscribers of 2,000 streams, one full feed and 2,000 point
reads a second over TLS. Its three twins shared three vCPUs of a busy machine. In each of three runs another one of them was 4ca00d3, and the other two 5957289.

    twinsync bench --deployment deployment --site site1 --duration 30s --subscribers 21 --devices-per-subscriber 25 --seed 31    # also 32 and 33

| Mean cores per twin, from `/debug/pprof/profile` | Now | 4ca00d3 | What limits it |
| --- | --- | --- | --- |
| Point reads | 0.133 | 0.141 | An empty HTTP request costs two thirds of a read. |
| Raft, with the reads' barriers | 0.092 | 0.091 | Two to four messages per read; 0.02 to 0.04 without reads |
| Decoding | 0.065 | 0.108 | 0.030 at 40 rows per frame (62 ns per reading), where cache misses hardly count |
| Go's scheduler and collector | 0.061 | 0.069 | Thread wake-ups; 0.04 without reads |
| Live values, rollups and snapshots | 0.045 | 0.059 | Cache misses, on 168 bytes per stream and frame |
| Subscriptions, storage and link | 0.040 | 0.031 | Mostly system calls |
| Total | **0.44** | 0.50 | 0.24 without point reads |

Point reads that each have their own request are thus nearly half of a twin's CPU. The Go client lets concurrent reads share requests.

| Three alternating runs of whole clusters, seeds 51 to 53 | Now | 4ca00d3 |
| --- | --- | --- |
| Point read p99, ms (target 5: **missed**) | 14.1, 14.1, 6.4 | 23.8, 20.5, 19.3 |
| A twin's page faults in the first 2 s of data | 1,900, 2,100, 900 | 13,400, 13,800, 14,000 |

On that machine an empty request had a p99 of 3 to 14 ms, and other work eased during the last run.

### A long run

    twinsync bench --workload storm --duration 2h --fault-interval 50s --subscribers 4 --seed 22 --json

This played 143 random faults and checked 13.4 billion live values and all 3.5 billion readings in history. No fault of a replica
caused a keyframe, and no fault of one replica raised `high` lag above 1.0 s. It had 6 cores of a busy machine.

| | Measured |
| --- | --- |
| Memory of a twin, highest per 20 minutes | 583 to 673 MB, with no trend. Each twin was restarted at least 10 times. |
| Memory of a gateway; of 100 devices | 73 to 101 MB; 237 to 266 MB, with no trend |
| File descriptors | A twin has at most 115 from the 40th minute on. No trend for devices and gateways. |
| Disk | 0.2 MB/s per replica; 1.5 GB at the end |
| From a restart until ready | 2.6 to 4.6 s in the first hour. 4.5 to 10.1 s in the second, without a trend within it; the machine was busier then. |
| From an empty disk until ready | 3 s with 9 minutes of history, 26 s with 115 |

## Failures

A fault costs freshness, never correctness. In every run below, no value was outside its bound, no as-of
time went back, no stale value lacked its flag, no widening was unannounced, and history ended up complete
at nominal bounds, apart from unsaved readings on a device disk that was destroyed.

The times are from one run each, or two where they differed, of `twinsync bench --workload NAME --seed 11`, alone on an 8-core virtual
machine: 600 simulated turbines, 4000 kbps, 300 ms, 1% loss, 20 subscribers and 2000 point reads a second.
**Lag** is the worst of any `high` stream at any subscriber; it is about 0.4 s without a fault, with peaks
of 0.7 to 1.7 s. **Fresh** is the time from the end of the fault until every `high` stream stays under 2 s.
bench.md defines the measurements, which `bench` prints as `phases`.

Those runs are from 8f2e068 or earlier, except `long-outage` (b31db68 and 29fc3e0). Rows marked ‡ are from three or more runs at 9f17b60, def2267 or later, with seeds 11 to 13. Rows marked † are from real processes with one device and no link delay, on 5 cores and a file system in memory:
`go test -tags faults -v ./internal/sim/endtoend`. A real link adds its round trips.

### The link

| Fault | What clients see | Measured | Operator action |
| --- | --- | --- | --- |
| Loss of 5% and 20%, duplication, reordering (`loss`) ‡ | More lag. | Lag 0.6 s at 5% and 1.2 s at 20%. | None. |
| Unannounced fade in steps to 400 kbps, with burst loss (`fade`) ‡ | Longer frame intervals. | Lag 1.6 to 2.0 s, fresh within 2.9 s of each step. In a model of the link, 5 of 96 runs have a stale moment later than 3 s after a step; with a storm too, 47 of 96. | None. |
| Demand jumps to five times a known link (`surge`) ‡ | Announced widening of `low`, `normal` and then `high`; then `low` and `normal` lanes are shed and stale. | Lag 1.9 s. The first widened value was at subscribers after 0.74 s, of which 0.3 s are the link. Nominal 7.3 to 9.0 s after the end. No oscillation. | Read `twinsync announcements`. If it recurs, widen bounds or add capacity. |
| The rate falls to a fifth of a storm's demand (`overload`) ‡ | The same. Widened values, and their announcements, wait behind their lane's backlog. | Lag 1.9 to 2.0 s; over 2 s in 7 of 96 runs of the model. First widened value after 2.0 to 4.9 s. Nominal 4.8 to 6.6 s after the end. In one of two runs at 11a1087, 354 lanes were widened again after a narrowing. | The same. |
| Down for 2 to 25 s, in one or both directions (`outage`) | Values keep their last as-of time and turn stale. History has a gap until backfill closes it. | Fresh in 1.3 to 2.7 s, the other priorities within 3.6 s. About 4 s if both gateways restarted meanwhile. | Repair the link before the spools fill: 72 hours by default. |
| Down for one hour (`long-outage`) | The same. | Fresh in 1.2 s; backfill in 12 minutes. `high` p99 rose by 0 to 10 ms after 3 minutes down (`--duration 240s`, three runs), and by 100 ms after 23 minutes on a busy machine. A whole hour has no valid p99. On a contended host it rose by up to 260 ms, and with 4 cores for all nodes and readers the subscribers starve. | The same. |

### Replicas

A request to a replica that is down fails, and one to a replica without a quorum answers `unavailable`. The
Go client, the CLI and the dashboard move to another replica by themselves; a plain HTTP client must retry on
the next URL. No replica fault caused a keyframe.

| Fault | What clients see | Measured | Operator action |
| --- | --- | --- | --- |
| Leader or follower killed at the storm's peak (`storm-failover`, `storm-follower-kill`) | Nothing beyond the retry. | Lag 0.8 s. After 15 s down, it served again within 6.3 s of its restart. | Restart it. The site cannot lose another replica until then. |
| Leader or follower paused for 5 s (`storm-pause`) | Requests to it hang until their timeout. | Lag 0.9 s. It served again in 1.4 s. | None. |
| Leader or follower cut off from its peers for 5 s (`storm-isolate`) | It answers `unavailable`, never an old value. | Lag 0.7 s. It served again in 0.8 s. | Repair the network. |
| Disk wiped (`replica-faults`) | Nothing. | Lag 0.8 s. It served again in 1.1 s, with 25 s of history. The time grows with the history. | Start it on the empty directory. |
| Disk restored from an old copy (`replica-faults`) | Nothing. | Lag 0.9 s. It served again in 2.6 s. | Start it. |
| All three killed (`replica-faults`) | No answer. Held values turn stale. | Fresh in 3.6 s. | Start all three: a restarted replica needs an answer from both peers. |
| A decoder corrupted on one replica (`divergence`) | Nothing. `local_repairs` rises. | Lag 0.7 s. No link bytes. | If it recurs, suspect that machine's memory. |
| Disk full, or writes fail (†) | Nothing. The node exits with the reason, and does not start while under 256 MiB are free. | It exited within 0.2 s after its disk filled. After a full disk or failed writes it served again within 0.7 s of its restart, with all history. | Free space or replace the disk, and restart it. |
| Two disks lost (†) | `unavailable`, with the reason. Afterwards history lacks what only the lost disks held, and as-of can go back by as much. | Fresh in 0.9 s after the survivor's start, with no restart of a gateway or device. | `twinsync recover`. |

### The site

| Fault | What clients see | Measured | Operator action |
| --- | --- | --- | --- |
| Active gateway killed or paused (`gateway-faults`) ‡ | Nothing. Devices continue their segments through the other gateway. | Lag 0.6 to 0.8 s for a kill, 1.0 to 1.7 s for a pause. In virtual time, in a fade to 400 kbps: under 2 s. At 150 kbps: lag 2.0 to 2.5 s, fresh within 2.0 s. | Restart it. |
| Device killed or paused (`device-faults`) | Its streams turn stale. What it had spooled reaches history. | Fresh in 1.2 s after a restart, 0.3 s after a pause. | Restart it. |
| Device disk wiped or rolled back (`device-faults`) | The same, but readings that were not yet saved are gone, and history has a gap. | Fresh in 1.1 s. | None. |
| All 600 devices restart at once (`restart-all`) | All streams turn stale, then return, `high` first. | Fresh in 1.7 to 2.0 s. The other priorities stayed under their 10 s limit. | None. |
| A predictor corrupted on a device (`divergence`) | That lane pauses. `divergences` rises. | Lag 1.1 s. One keyframe per device. | If it recurs, suspect that device's memory. |
| Two devices with one name (†) | Only the first one's values. The second is refused and spools. Once the first stops, the second takes over, and its spool joins the same history. | `twinsync status` reported it in 0.4 s. The takeover took 3.8 s. | Give it its own credential. |
| The channel list changes during an outage (†) | A changed bound is announced. Spooled readings reach history under their old list, removed channels too. | Fresh in 0.2 s after the gateway returned. | None. |
| Spool full (†) | A gap in history with the reason `lost`. Writes return a warning. | The gap and the count in `twinsync status` matched the 3,056 dropped rows exactly. All later rows arrived. | Raise `spool_max_bytes`, or shorten the outage. |

### Clocks and data

| Fault | What clients see | Measured | Operator action |
| --- | --- | --- | --- |
| The wall clock of devices, a gateway or one replica steps by 30 s or ten years (`clock-faults`) | Nothing. | Lag 0.9 s. No value was flagged stale. | Repair the clock. |
| Most replicas' clocks jump ahead and stay | Nothing: cluster time does not follow, and each node logs a warning. But if all nodes start with such clocks, or they jump soon after that, it follows and does not return, and correct timestamps look stale. | Cluster time stayed within 5 ms through an hour at +3 s and at +10 years, in virtual time. | Repair the time service before all nodes restart together. |
| A timestamp goes backward, repeats or lies in the future (†) | It enters history, not the live value. Readings with one timestamp are all kept. | Each reading was in history and in the windows, also across a restart of the device. | `twinsync status` counts it. Repair the source. |
| NaN, infinities, huge and tiny values, counter rollover, a stopped channel (`bad-inputs`) ‡ | `sensor_fault` for those samples only. A stopped channel turns stale alone. | Lag 1.8 to 2.0 s, when the scenario also cuts the link to 700 kbps in the storm. | Repair the sensor. |
| A subscriber stops reading | Others are not delayed. It later gets a snapshot and the range that it missed. | 100 stalled subscribers to all streams added 340 MB to their node, level after 40 s. The others' lag stayed at 0.5 s (5 cores, 3 subscribers). | Read that range from history. |

