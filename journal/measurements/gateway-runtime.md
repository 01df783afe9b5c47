# The gateway on a machine that is short of CPU

All runs use simulated turbines on real processes:
`twinsync bench --workload storm --devices 3000 --duration 20s --subscribers 1 --point-reads-per-s 50`.
The machine has 32 cores and ran other jobs, so each run has its load average. No run broke a promise.

## The problem

With late encoding `high` was fresh for 57% of the time at a load of 60 ([overload-late-encoding.md](../decisions/overload-late-encoding.md)).
`perf` on the active gateway, 4 s of a storm:

| Share of the gateway's samples | |
| --- | --- |
| `Core.Tick`, under the lock | 70% |
| of which writes to devices, with TLS | 59% |
| of which the allocator | 7% |
| Reading from devices | 9% |
| Go's scheduler | 16% |

On loopback a write also runs the receiver's TCP stack and wakes its process. One thread made every write, and while it did,
no frame was read and no packet was sent. A late tick finds more heartbeats due, so it makes the next one later still. The pacer
makes up for 30 ms of each tick, so the link then idles.

## Options

**Outboxes.** The Core's output appends to a buffer per connection, and four goroutines write outside the lock. Messages that wait
together share a write, so writers that fall behind make fewer writes, and their queue cannot exceed the connections. Four is
an estimate, and no other count was measured.

**An inbox as well.** Readers copy their messages to one buffer, which the tick empties, so that they do not queue for the lock.

To starve the gateways on purpose, both were pinned to two cores with four busy loops. The variants took turns.

| Variant | `high` fresh, % | `high` p99, s | `low` fresh, % | Load |
| --- | --- | --- | --- | --- |
| The last release | 10.2, 10.2, 12.4 | 12.0, 11.5, 12.7 | 50, 50, 52 | 45, 38, 115 |
| Writes under the lock | 13.4, 18.8, 12.9 | 9.1, 15.6, 10.1 | 50, 55, 50 | 45, 66, 25 |
| Outboxes | 98.5, 81.9, 30.0 | 2.1, 3.7, 15.3 | 88, 54, 60 | 43, 49, 69 |
| Outboxes and inbox | 97.7, 87.7, 79.9 | 2.2, 2.9, 3.1 | 77, 63, 54 | 42, 30, 27 |

The release fails here too: it also wrote under the lock. The outboxes are the gain. At similar loads the inbox cannot be told
from them, and it costs a copy of each message and a rule about the order of times, so it was not kept. It is in 9565e3f, and was
removed in 4e5ca59.

Unpinned, for 30 s, one run each. Cores are those of both gateways.

| Variant | `high` fresh, % | `high` p99, s | `low` fresh, % | Cores | Load |
| --- | --- | --- | --- | --- | --- |
| Writes under the lock | 99.997 | 1.3 | 100 | 1.70 | 17 |
| Outboxes | 99.916 | 1.7 | 100 | 0.97 | 150 |
| Outboxes and inbox | 99.825 | 1.8 | 99.9 | 0.94 | 119 |

With the whole bench on eight cores, one pair gave `high` 99.999% fresh with outboxes against 99.805%, and a p99 of `low` of 4.8 s
against 9.4 s, but at loads of 16 and 49.

## What is left

The outboxes move the writes and remove few, so the lower CPU time above may be due to the load alone. It was not
measured on an idle machine. `low` still goes stale on a starved
gateway, and in one pinned run `high` did too.
