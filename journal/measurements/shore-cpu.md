# A twin's CPU, term by term

## The problem

With ten sites a node used 3.5 cores against an estimated floor of 1.5 ([fleet.md](../decisions/fleet.md)). The largest terms were decoding,
point reads and live values.

All figures here are from six vCPUs of a 32-vCPU AMD EPYC machine at load averages of 20 to 55, with simulated data. The fleet
run was not repeated.

## Measuring on a busy host

One binary took 139 ns per reading on one vCPU and 225 on another at the same time, so runs on separate cores showed nothing.
Two variants that *share* a vCPU share its speed: their CPU times from the profiles gave ratios that repeat to a few percent. For
whole twins I ran one old and two new replicas as one site on the same three vCPUs, and rotated the old one.
[docs/performance.md](first-release-figures.md#shore-roofline) has that table.

## Applying a log entry

`BenchmarkFleetApply`, ten sites, in ns per reading. Each row is its own comparison, with three pairs.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Update 16 filters stage by stage (5f53b18) | 260, 266, 237 | 260, 266, 238 | Yes: the assembly loop needs the update outside of it |
| Decode residuals of 0 and ±1 in one assembly loop (305904b) | 260, 266, 238 | 199, 212, 193 | Yes |
| Follow 16 devices' pointers a step at a time; no lookup by name in the View (74c479b) | 180, 168, 191 | 167, 151, 173 | Yes |
| Reuse filter storage; compare bounds only if a frame can have others (8cf5508) | 167, 151, 173 | 162, 151, 172 | Yes: that storage was a tenth of a twin's garbage |
| Prefetch into the first-level cache (5957289) | 141, 170, 157 | 139, 160, 154 | Yes |
| Order the updates by their number of inputs, for the branch predictor | 143, 130, 184 | 145, 132, 194 | No |
| Do not prefetch the filters of channels that hold | 139, 160, 154 | 139, 162, 150 | No |
| Prefetch each covariance from inside the loop, instead of the first-level prefetch | 141, 170, 157 | 136, 165, 152 | No |
| The first four together | 199, 179, 256 | 143, 130, 184 | |

- I expected the staged update to halve the filters' cost, because one update is a chain of about 100 cycles. It gained nothing.
  I then suspected that the host disables speculative store bypass; a loop that stores through a loaded pointer took 1.2 cycles, so it does not.
- [fleet.md](../decisions/fleet.md) had concluded that only another codec could be much cheaper, and that prefetching across devices is within
  the noise. The first overlooked that Go spills the coder and the mixer at each of five calls per sample. The second was probably the noise above.
- The assembly has no logic of its own: it returns to the Go function before it writes any state for a sample that it does not
  handle. Encoders always use Go, so every frame's checksum compares the two. A test also compares their states after corrupt frames.

The codec alone (`BenchmarkSite`, 600 devices, all kept changes, one or two pairs), in ns per reading:

| Workload, rows per frame | Decode before | After | Encode before | After |
| --- | --- | --- | --- | --- |
| `normal`, 40 | 103 | 62 | 199 | 198 |
| `normal`, 5 | 111 | 80 | 210 | 216 |
| `storm`, 40 | 156, 163 | 112, 116 | 360, 364 | 350, 369 |
| `storm`, 1 | 259, 268 | 235, 238 | 494, 486 | 513, 509 |

So encoding one-row frames costs up to 5% more. Of the remaining 62 ns, 44% is the loop, in which each sample's class depends on the previous
sample's through the mixer, and 37% is the filters' update, which 70% of the samples need. The format fixes both.

## Point reads

Each twin served 667 requests a second over HTTP/1.1 and TLS. One run each; milliseconds of CPU per second and twin:

| Requests | Connections' goroutines | Raft and its transport | Scheduler |
| --- | --- | --- | --- |
| None | 9 | 37 | 35 |
| `GET /healthz`, which does nothing | 108 | 20 | 52 |
| `GetValues` of one stream | 160 | 114 | 72 |

An empty handler costs two thirds of what a read costs on its connection. That is TLS, system calls, thread wake-ups and `net/http`
with cold caches. The barrier adds two messages on a follower and four on the leader, and at this rate few reads share one.

| Option | Result |
| --- | --- |
| Resolve a single stream without a selector (c9394d1) | 8 to 4 ms per second. Kept. |
| The leader asks only the follower that confirmed its last round (fef498c, removed in 3896ffc) | Raft took 209 and 256 ms per second over three twins instead of 273 to 278: about 3% of all CPU. But that follower's stalls then delay the leader's reads too, and latency misses its target while CPU meets it. That cost is reasoned, not measured. |
| Bypass Connect for `GetValues` | Not built: at most 3% by the profile, for a second implementation of the protocol. |
| An own HTTP/1.1 server | Not built: at most 20% by the profile, for a parser of untrusted input. |
| Leader leases | They would remove the barrier's messages, but trust clocks ([read-barrier.md](../decisions/read-barrier.md)). |

The floor of 0.2 cores that I had estimated for a node's reads therefore holds only for reads that share requests, as the Go client's do
([point-reads.md](point-reads.md)). Subscriptions are 4% of a twin, and two thirds of that is sending, so I left them.
