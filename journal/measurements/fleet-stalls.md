# Stalls of a node with ten sites

All data is simulated. The load and the machines are those of [fleet-runs.md](fleet-runs.md): three twins and ten sites, each on
its own 8-core virtual machine. Ranges of lag are over the sites. The machines' speed drifts, so that one build had a p99 of
525-590 ms in one run and 488-533 in another. Only large differences between single runs mean anything.

## The problem

With storms on three trained sites and a node killed at the peak, 35d1448 had a `high` p99 of 521-597 ms, against a target of 550.
The plots showed spikes of 100 to 200 ms throughout, not at the start or the kill.

| Question | Measurement | Answer |
| --- | --- | --- |
| Is it ingestion? | 300 point reads a second instead of 20,000: p99 446-465 ms, at 2.8 to 3.2 cores | No. It needs a busy node. |
| Is it the machine or the network? | A 5 ms sleep was at most 21 ms late, and a TCP connect took at most 33 ms. | No. |
| What does the twin do meanwhile? | An execution trace of 8 s on two twins | It marks for the garbage collector. |

Marking took 210 and 270 ms, every 6 s or so. In that time the goroutine that ticks Raft waited 175 ms for its 10 ms timer, and read
barriers took up to 290 ms. Go gives two of eight processors to marking, without preemption. Their timers run only when another
processor has found nothing to run or to steal, which is rare on a busy node. A leader makes entries only when it ticks, and
every subscription slept 20 ms between messages, so I expect a quarter of the collections to have stopped a node's sites, and each a quarter of its
subscribers. The collector had looked harmless, at 1% of the CPU profile.

## What I tried

Runs of 50 s, cold, without faults. The first three ran on one set of site machines, and the others on a second.

| Variant | `high` p99, ms | Kept |
| --- | --- | --- |
| 35d1448 | 525-590 | |
| `GOMAXPROCS=16`, so that some processor is always idle | 564-727 | No. The ticker was on time, but four marking threads and the idle ones saturated the machine. |
| `GOGC=400` | 782-1,073 | No; see below. |
| 35d1448 again | 488-533 | |
| The four changes of the next table | 485-549 and 485-514 | Yes |
| Those, and at most four decoding tasks per node | 492-552 | No |
| Those, and `runtime.Gosched` after each decoding task | 469-484 | Yes |

The four changes were run only together, and their effect on lag in these runs is within the drift. In the traces, the barrier's p99 fell from
82-89 to 46 ms, and its maximum from 167-290 to 91 ms. What each does by itself:

| Change | Effect |
| --- | --- |
| A batch keeps its samples in shared arrays (a6d57fb) | `BenchmarkFleetCollection`: a collection takes 226 instead of 324 ms of CPU, and scans 260 instead of 353 MB. I had expected half; most of the rest is decoders. |
| Any call on a node ticks it if the timer is 5 ms late (4513b81) | The ticker still waited 83 ms in a later trace, but nothing waits for it. |
| Subscriptions do not sleep (069615e) | No timer on their path. The sleep had saved no measurable CPU ([subscriptions.md](../decisions/subscriptions.md)). |
| An entry waits for its tasks, not for its goroutines (2cf9fce) | A new goroutine had waited 17 to 22 ms at p99, after the others had taken its tasks. |

The yield had gained nothing with one site ([read-latency.md](read-latency.md)), where processors are free. Ten sites receive their rows in
the same 100 ms phase and then decode on all processors at once. It costs `simulate` under 5% of its CPU.

With the storms and the kill, for 120 s:

| Run | `high` p99, ms | Survivors' cores | Their machines |
| --- | --- | --- | --- |
| 35d1448, trained | 521-597 | 3.9, 4.2 | 64%, 67% |
| The four changes, trained | 530-550 | 4.1, 4.3 | 68%, 69% |
| With the yield, trained | **493-540** | 4.1, 4.3 | 69%, 69% |
| With the yield, all three nodes training throughout (`min_history: 20s`) | 562-745 | 4.7, 4.8 | 75%, 75% |

The machines' figures include about 1.2 cores for their network's tunnel. The returning node took 6.5 cores for 20 s to catch up.

## What is left

- **Training misses the target.** It takes a core, and allocated 3.3 GB in a minute, which adds collections. Its records, 1.4 GB of that, are
  since allocated once; the fleet was not run again. A low priority for its thread would make every stop of the world wait for it. Pauses between its
  batches are not built.
- **A larger heap is worse.** A page that the guest has never used costs about 20 µs, so with `GOGC=400` the growing heap took another core for 25 s.
- **Overload can sustain itself.** In that run reads exceeded `bench`'s timeout of 500 ms, which closes an HTTP/1.1 connection. One twin then accepted 1,300
  connections a second. A limit on accepting would fill the backlog with connections whose clients have left, so a handshake now takes
  a slot after its hello, and is refused before its signature if it waits for 1 s. That overload was not run again.

## Where the CPU goes

A survivor at the storm's peak, trained, from a profile of 20 s. It takes 4.8 million readings and 6,700 point reads a second.

| Term | Cores | Floor in cores, and its basis |
| --- | --- | --- |
| Decoding | 1.38 | 1.0: a quarter less with its state in the cache ([fleet.md](../decisions/fleet.md)) |
| Point reads, and `net/http` | 1.13 | 0.2: their system calls and encryption |
| Live values and rollups | 0.27 | 0.2: as for decoding |
| The rest of an entry: routing, prefetching, history, publishing | About 0.6 | |
| Go's scheduler and collector | 0.20 | |
| Raft and its transport | About 0.2 | |
| Subscriptions | 0.09 | 0.05: copying and encrypting |
| Snapshots, the log, the link and maintenance | About 0.35 | |
| Total | 4.24 | About 1.6 |

No function of the decoder has more than 7% of its time, so I found no local gain.
