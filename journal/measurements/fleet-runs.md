# The runs behind the sizing tables

[docs/sizing.md](../../docs/sizing.md) gives the conclusions. [fleet.md](../decisions/fleet.md) and [isolation.md](../decisions/isolation.md) have
the design decisions, and [fleet-stalls.md](fleet-stalls.md) the runs and the profile with the second codec. All data is simulated, and a site is 600 turbines of 80 channels at 10 Hz unless a run says otherwise.

## Measured fleets

These runs were on separate machines, with a build that had no [admission](../decisions/isolation.md) and allocated a quarter more per new lane.
Each ten sites have 200 subscribers of 2,000 streams, one full feed, and 20,000 point reads a second,
skewed over sites (1/rank) and over streams (Zipf 1.1). Lag is that of `high` streams at all subscribers, over
120 s that include a simultaneous start of all sites. Ranges are over the sites, or over the nodes.

| Run | p99 lag, ms | Maximum lag, ms | Twin's cores | Memory, GB |
| --- | --- | --- | --- | --- |
| 10 sites, 3 nodes | 491-508 | 864 | 3.5-3.6 | 3.2 |
| The same with 3 sites in a storm, and a node killed at the peak for 30 s (90 s run) | 538-661 | 1,249 | 3.5-4.0 on the survivors | 3.3 |
| 30 sites, 9 nodes, six of them freshly booted | 487-870 | 2,325 | 3.3-4.0 | 3.3 |
| The same again; lag of 9 sites, three per set of nodes | 482-550 | 1,058 | 3.1-4.0 | 3.2 |
| 20 sites, 6 nodes, reads at any node (90 s run) | 567-828 | 1,516 | 4.2-4.6 | 3.5 |

In the first 30-site run, 12 sites had a p99 above 600 ms. All of them were on the freshly booted machines, where
the first use of memory is slow. A twin's mean CPU use with 30 sites was 1% above that with 10.

Every value that a reader received and all of history were checked, except in the 21 unreported sites of the
fourth row: 1.1 billion live values and 576 million readings per ten sites and 120 s. There was no violation.

The hardware was one virtual machine per node and per site, each with 8 AMD EPYC cores at 2.6 GHz, and an MTU
of 1500. Their speeds differ and vary. Their network is a tunnel with a round trip of 1-8 ms, which took another
1.2-1.5 cores per node, so whole machines were 54-70% busy in the first four rows. Point reads took 10-20 ms at the
median. The devices' spools were in memory, because 600 simulated devices would share one disk.

### Repeating a run

Create a deployment, list the sites in its plan, and copy it to all machines:

    twinsync init --site site1 --channels examples/trace/channels.csv --twins shore1,shore2,shore3 \
      --gateways unused --devices unused
    for n in $(seq 2 10); do
      sed -i "/^sites:/a - {name: site$n, link_kbps: 4000, gateways: [{name: gateway-1, host: unused}]}" deployment/plan.yaml
    done
    twinsync apply

Start `twinsync twin --config deployment/twin-N/config.yaml` on each shore machine. On site n's machine, with
one start time for all that is at least 15 s away:

    twinsync bench --deployment deployment --site site$n --seed $((100 + n)) --workload normal \
      --start-time "$start" --data-dir /dev/shm/site --subscribers 21 --devices-per-subscriber 25 \
      --point-reads-per-s $((6828 / n)) --json

[bench.md](../../docs/bench.md) describes the flags. Empty the twins' data directories between runs.

## Isolation between sites

These runs were on one shared 32-vCPU AMD EPYC machine. Three twins had 2 cores each, so that reads saturate them, and
two sites had 200 turbines, 3 subscribers and 200 checked point reads a second each. For 15 of 20 s, `h2load` loaded site 1 at two
of the twins with JSON requests, whose replies it does not check. Ranges are over three runs.

    taskset -c 0,1 twinsync twin --config deployment/twin-1/config.yaml
    twinsync bench --deployment deployment --site site$n --devices 200 --duration 20s --start-time "$start" \
      --subscribers 3 --devices-per-subscriber 25 --point-reads-per-s 200
    h2load --h1 -c 2000 -D 15 -d request.json -H "Authorization: Bearer $TOKEN" -H 'Content-Type: application/json' \
      "$API/twinsync.v1.TwinService/GetValues"

| Load on site 1, in connections per twin | Site 2: `high` p99 lag, ms | Site 2: point read p99, ms |
| --- | --- | --- |
| None | 451-461 | 8-12 |
| 2,000 reading one stream | 450-458 | 21-25 |
| 25 with 200 point reads each, over HTTP/2 (one run) | 501 | 44 |
| 32 reading all values | 440-460 | 14-20 |
| 16 reading history pages and 8 reading 5 s windows, of all streams | 453-472 | 25-41 |
| 1,000 point readers, 200 aggregates, 16 of all values and 16 of history | 478-498 | 57-64 |
| Instead, `storm` on 600 turbines (one run of 30 s) | 453 | 13 |
| Instead, a backfill of 6.4 million readings (`outage` on 400 turbines, one run of 60 s) | 453 | 12 |

No read of site 2 failed. Subscriptions are limited only by their number, so size a node for them.

## Turbines on one link

These are from the [seeded simulation](../../docs/testing.md), which runs the production protocol and codec in virtual time
and checks every live value. They show what the link carries, not what CPU a site of that size needs.
They are from 56d11d0.

    twinsync simulate --workload storm --devices 3000 --seed 7 --skip-history     # 9 CPU minutes, 17 GB with GOGC=30
    twinsync simulate --workload normal --devices 6000 --seed 7 --skip-history    # 33 GB

| On 4 Mbps | Mean use | `high` fresh and nominal | `high` p99 lag | Others fresh | Others nominal |
| --- | --- | --- | --- | --- | --- |
| 3,000 turbines, `storm` | 3.1 Mbps | 100% | 1,121 ms | 100% | 71%; every widening announced |
| 6,000 turbines, `normal` | 3.0 Mbps | 100% | 1,126 ms | 100% | 100% |

### The largest fleet with the second codec

    twinsync simulate --workload storm --kills 1 --skip-history --devices N --seed 21 --training-seed 121

| Turbines, trained, on 4 Mbps | `high` fresh and nominal | `normal` and `low` fresh | Criterion met |
| --- | --- | --- | --- |
| 10,000, before shared checksums | 99.99999% | 99.56%, 99.53% | Minimum |
| 10,500 | 99.999% | 99.48%, 99.46% | Minimum |
| 11,500, at d1a64ca | 99.987% | 100%, 100% | Minimum |

Each is one run, with no violation. No larger fleet was tried. A run took 55 to 85 CPU minutes and about 40 GB, of which spools are over 5, the replicas' disks in memory 7, and the
encoders' recordings 3. On 8 threads of a busy machine that was 16 to 29 minutes. No limit of the product was in the way, but two faults of the simulation were:

- Devices encode when a request arrives, and messages were read in device order on one goroutine, so a storm used 1.3 of 8 threads. A device's whole step
  now runs in parallel, and defers what it does to other processes (15e506e). The mean is about 3 threads, since each step of 2 ms waits for its slowest frame.
- Pebble's file in memory copies all of its data at each sync, and a snapshot file was synced after every MiB. One snapshot took over 8 s (0ea6ff2).

## Where a node's CPU goes

A node with ten replicas takes 4.8 million readings a second, so one core is 540 cycles per reading. The
profiles are from `/debug/pprof/profile` in the 30-site runs. The floors are estimates. Decoding has become cheaper since: the
[first release's profile](first-release-figures.md), at a tenth of this load, projects to about 3.0 cores.

| Term | Cores | Cycles per reading | Floor in cores, and its basis |
| --- | --- | --- | --- |
| Decoding | 1.12 | 605 | 0.85: with its state in the cache, `Apply` takes a quarter less |
| Point reads, 6,700 a second | 0.98 | 530 | 0.2: their system calls and encryption |
| Live values and rollups | 0.46 | 250 | 0.35: the same |
| Subscriptions, 2.9 million samples a second | 0.22 | 120 | 0.05: copying and encrypting 25 MB/s |
| Go's scheduler and collector | 0.28 | 150 | |
| Raft, with the reads' barriers | 0.16 | 85 | |
| Log and history storage | 0.12 | 65 | |
| Link | 0.11 | 60 | |
| Snapshots | 0.06 | 30 | |
| Total | 3.5 | 1,900 | About 1.5 |

`BenchmarkFleetApply` in `internal/shore/twin` takes 130-185 ns per reading for ten sites, whose 0.7 GB of state fits no cache.
Bandwidth is no limit: decoding and live values touch at most 3.6 GB/s of the 42-48 GB/s measured with eight `dd`
processes. An fsync takes 1.5-1.9 ms and a site makes 32 entries a second. All sites of a node share each
fsync, and the log writer was in one 41% of the time.

## Other observations

- A restarted node uses all idle cores to catch up.
- The Go client lets concurrent reads share requests: at 20,000 a second from three clients, each cost at most 0.03 cores per 1,000.
- The first second of ten sites allocates 600 MB, and on virtual machines the first use of a page took between 2 and 19 µs.
- Transparent huge pages set to `always` saved no CPU and doubled the lag at a cold start.
- History took 2.9 bits per reading in `BenchmarkRecordDevice`, which gives the 15 GB a day.
- On 30 nodes, only the reports between nodes grow with the fleet, to 290 small messages a second per node.

## Limits of a large fleet

By calculation, these limits come first at 100 sites, in this order.

| Limit | Why | Remedy |
| --- | --- | --- |
| Point reads at a random node | Nine in ten are forwarded. | Read from the nodes that `ListSites` names, as the Go client does. |
| One full feed | 48 million samples a second are 3.6 Gbps. | Subscribe per site. |
| Replacing a node | 4.5 TB take 6 hours at 200 MB/s, in which its sites tolerate no second failure. | Use a shorter `retention`, faster disks, or more nodes. |
| Reads of all sites | Each waits for the slowest site, and must fit in the API's memory. | Subscribe instead of polling. |
