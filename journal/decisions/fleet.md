# Running a fleet

All data is simulated. [docs/sizing.md](../../docs/sizing.md) has the hardware, the load and the final figures. Most
comparisons here are single runs, because a 30-site run holds 312 cores; machines differ by about 15%.

## How to load it

Multi-site support had never run on real processes. I first planned two commands, one for a site's devices and one for
all readers, which would check a share of the streams. Instead `bench` got `--deployment` (9c06148): it leaves out its
twins and is one site, with that site's share of the readers. That took about 150 lines, checks every value and all of
history, and measures lag on the clock that stamped the readings. The price: the full feed is ten subscriptions in ten
processes, which is what the Go client opens too, but no one process decodes 4.8 million samples a second.

## Changes of the cluster, on one machine

`TestFleetChangesOnline` adds a site and a node, drains a node, replaces two machines and restarts all, under four checked
sites. No promise broke at the first attempt, but its figures showed two faults (both fixed in 5d97309):

| Fault | Before | After |
| --- | --- | --- |
| A moved replica is deleted 10 s later. Until then its node refused reads instead of forwarding them. | 171-336 failed reads per site | 31, at nodes that were down |
| `/readyz` was true 0.1 s after a restart, but a gateway's new handshake takes 3 s. A rolling restart cut off all three paths. | Maximum lag 3.7 s | 0.63 s |

## The load generator was the first bottleneck

| What I saw | Cause | Change |
| --- | --- | --- |
| 9,500 of 20,000 reads a second | A sequential reader at 125 a second cannot wait 13 ms per reply. | 10 a second per reader |
| p99 of 570-891 ms, worst on the sites with most reads | Site machines with 4 cores were 75% busy and throttled. | 8 cores: 506-576 ms, and 514-690 in another run |
| Spikes of 200-400 ms on all sites at 5.7 s, 11.7 s, 17.7 s | I suspected the twins' collector. The period was the devices' sync interval: 600 fsyncs at once on one disk. | Spools in memory: the spikes went, 491-508 ms |

What remains is the first two seconds, when 6,000 devices send keyframes in the same 100 ms and each twin grows from
0.1 GB to over 1 GB. That is more than 1% of a 50 s run, which is why such a run had a p99 of 540-776 ms. I left it in
the figures. On machines that had never used their memory it took twice the system time, and lag reached 2.3 s.

## A returning node was sent its log ten times

With a node killed in a storm the worst lag was 1.65 s and 1.86 s in two runs. I assumed that was the failover. The
timeline of the second run showed 0.8 s at the kill, and the maximum 4.5 s after the node came *back*, on all sites. The
leader of seven sites was then sending 300-450 Mbps more than usual for 8 s, although the missing log was 40 MB.

etcd Raft repeats an unanswered probe, with up to 512 KiB of entries, at every heartbeat response. Every round of reads on
the leader sends a heartbeat, and the duplicates delay the answer that would end them. Options:

- Dropping heartbeat responses would delay reads when that follower is needed for the quorum.
- Stripping entries from the finished message would still read them from Pebble under the node's mutex.
- Returning one entry from the storage during such a response (ddc2a93) stays within Raft's contract.

In the simulation a follower that lacked 0.8 MB was sent 67.5 MB before and 3.4 MB after. On the same machines the spike
at the return is gone, and the maximum of 1.25 s is the cold start.

## Forwarding collapsed on handshakes

With 30 sites and reads at any node, two thirds are forwarded. The nodes refused more reads than they answered, lanes
fell back to backfill, and the run did not finish in its time. The profile had 1.8 of 5.1 cores in TLS handshakes.
Forwarding used HTTP/1.1, where a hedged or abandoned call closes its connection: once a node is slow, every call costs a
handshake at both ends, which keeps it slow. Unary calls now share HTTP/2 connections (b331fa0); streams keep their own.

Afterwards 20 sites on 6 nodes, where half are forwarded, answered 99.7% of the reads at 4.2-4.6 cores, with no handshake
in the profile. I could not repeat the 30-site run, so the two runs differ in the forwarded share as well.

Reads then still had the priority of ingestion; [isolation.md](isolation.md) continues from there.

## CPU and memory

The first profile had 3.4 cores per node: decoding 1.1, reads 0.5 at half of their rate, live values 0.5, subscriptions 0.4.

| Change | Gain by itself |
| --- | --- |
| A lone subscription bypasses the row cache (5d97309) | The cache held 241 MB on the node with the full feed, whose resident size fell from 4.6 to 4.1 GB. |
| Published rows omit bounds that the level implies (d0e9db2) | Resident size 3.8-3.9 to 3.1-3.2 GB. I expected 0.1 core too, since copying into new slabs was 4% of the profile; that was page faults of the growing heap, and CPU did not change. |
| Prefetch a lane's live state during decoding (ea2a655) | Live values 0.47-0.53 to 0.42-0.51 cores on the same machines: about 0.03, near the noise. |
| Transparent huge pages `always` | No CPU. The p99 of 50 s runs went from 514-776 to 861-1,934 ms, all of it in the cold start. Rejected. |

The node stays at about four times its floor. Point reads cost 147 µs each, and the profile is flat: the handler, with its
barrier, is a quarter, and the rest is `net/http`, TLS, Connect and system calls. Halving that needs a leaner protocol or
batched reads, which [point-reads.md](../measurements/point-reads.md) has.

## Decoding is not bound by memory

I had concluded that decoding and live values wait for memory, because the decoder took 76 ns per reading "warm" and 233 on a
node. That was wrong. The 76 ns were the minimum of 25 runs of the same frame, which also trains the branch predictor.

`BenchmarkFleetApply` applies one site's log to ten sites in turn, with real frame sizes. With five devices of one site
instead, all state is in the cache and the data is still new. Variants ran at the same time on their own cores of a shared
machine, whose speed differed between the two sets of runs. The figures are ns per reading, for all of `Apply`.

| Variant | First set | Second set | Kept |
| --- | --- | --- | --- |
| Before | 277, 291 | 199, 203, 191 | |
| Audits reuse their buffer: 39% less garbage | 268, 287 | 200, 175, 199 | Yes, for the collector |
| Also prefetching the next devices' segments and decoders, in four stages | 266, 272 | | No: within the noise |
| Profile-guided optimization instead | | 219, 180, 169 | No: within the noise, and 3 CPU minutes per clean build |
| Without the existing prefetches | | 225, 233, 224 | |
| All state in the cache | 202, 222, 215 | 160, 136, 144 | The limit of any prefetching |

Perfect caching would save a quarter. The filter's update took the same time warm and cold (37 ns per reading), and so did its
prediction (25 ns). The rest is spread over the range coder's branches and the models. These are chains of dependent
operations, whose order the format fixes, so I concluded that only another codec would be much cheaper. [shore-cpu.md](../measurements/shore-cpu.md) later took 28% off.

## Cold start

With 3 sites of 400 devices, a twin took 20,000 page faults in the half second after the first frames arrived, and 0.4 s more
system time than usual: 19 µs per fault. In other runs a fault cost about 2 µs, as it does in a C loop over memory that the
guest has used before. So the cost is probably the hypervisor's, for a page that it has not backed. I had suspected the
collector too, but it ran twice in that second, for 0.05 CPU seconds in all, and no snapshot falls into it.

`BenchmarkFleetColdStart` applies the first second of 6,000 devices.

| Option | Result |
| --- | --- |
| Build a lane in place, with slices of their final size (kept) | 742 to 603 MB. On real twins 30,000-34,000 faults in the first 2 s became 26,000-28,000, and once 33,000. |
| Allocate a filter only when its channel starts one | 552 MB, but filters are no longer contiguous, so not prefetched, until the lane's next change. Rejected. |
| `MADV_POPULATE_WRITE`, in C | 1.7 instead of 2.1 µs per page |
| `MADV_HUGEPAGE`, in C | 10 µs per 4 KiB, which matches the earlier result for `always` |
| Allocating decoders at registration, or touching a reserve at the start | Not built. `bench` registers seconds before its first row, so it would show a gain that a real start does not have, and a reserve serves only an empty cluster. |

The benchmark's time did not change (1.7-2.3 s before, 1.8-2.0 s after), and neither did the p99 lag of three alternating runs
(479-486 ms before, 476-485 after), but faults were cheap in all of them. The other 600 MB are live state: about 300 of filters
and their inputs, 120 of other decoder state, 90 of live values and 60 of published rows. So the miss on freshly booted
machines is reduced by at most a fifth, and I could not repeat that run.

The objection to allocating at registration was wrong: a real device also sends nothing until its acceptance has arrived, so its keyframes follow
the registration by at least the link's round trip of 600 ms. A goroutine now builds the decoders in that time (04646db). With one site of 600 devices,
a twin's page faults in the first 2 s after the first row went from 13,400, 13,800 and 14,000 to 1,900, 2,100 and 900. At 19 µs each, a site's decoders take about
0.25 s of one core, which fits. Faults cost 2.4 µs on this machine, so I could not reproduce the lag itself, and the 30-site run is not repeated.
