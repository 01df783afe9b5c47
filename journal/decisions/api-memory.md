# A memory budget for the API

## The problem

The API limited counts: 4,096 subscriptions, and 8 large replies per site. Neither says anything about bytes. 2,000 stalled
subscriptions of all 48,000 streams each held a snapshot, and took a node of 160 MB to 8 GB. Requests were not limited at
all before their handler, so 200 concurrent requests of 180 kB took it to 1.4 GB. The size of a read was guessed from the
demo's 600 x 80 streams, and every queue was per site, so one token could fill it for all.

## Design

Everything that a request allocates in proportion to its input is reserved from one budget, 768 MiB by default.

- **Before it exists, where that is possible.** A body is charged as it is read, and a reply or snapshot by the number of
  streams that its patterns select in the twin. These reservations may wait.
- **After it exists, otherwise.** A stream's next message or a list of guards is charged by its encoded size, and cannot
  wait, because waiting would hold the memory uncounted. A stream keeps the reservation of its largest message, since its
  buffers are reused. A snapshot's buffers are dropped.
- **A forwarding node** knows no stream counts. The hosting node states the reply's size in a header, and the forwarder
  reserves before it reads the body.
- **Shares are dynamic thresholds,** as in a switch with shared buffers: a token may hold two thirds of what the others
  leave. The same rule divides a token's memory between usages and sites. Without that second level, requests that hold
  their bodies could take all the memory that their own replies wait for.
- **Stalled clients are evicted,** but only by their own token. Otherwise a flood could disconnect another token's slow reader.
- **The kernel** queues up to 4 MiB per stalled socket, outside the budget. `TCP_NOTSENT_LOWAT` bounds that without limiting
  the bytes in flight, as a small send buffer would.

The charges per value, sample and window are estimates from the sizes of the structures and of their JSON, rounded up. The
test below checks their sum, not each of them.

## Options rejected on paper

| Option | Why not |
| --- | --- |
| `GOMEMLIMIT` alone | Stalled replies are live memory, so the collector would only run more often. |
| Refusing when the heap is large | The heap shows a snapshot only after it is built, and says nothing about whose it is. |
| An equal, fixed share per token | With many tokens, one read of a whole site no longer fits, on an idle node. |
| No queue | Twenty operators who read the whole site together need 940 MiB, but each for under 100 ms. |
| An unbounded queue | A flood's refusals would each take the full 3 s, and hold their requests meanwhile. |

## Measured

    go test -tags faults ./internal/lab/endtoend -run Floods -v

One twin of the simulated 600-turbine demo runs under an `RLIMIT_DATA` of 2 GB, on a shared 32-core machine. One token
floods it for 8 s per row. Another token reads one turbine and then the whole site as JSON five times a second, and none of
its reads failed. The peak is the process's so far, in two runs; it was 109 and 122 MB before the floods.

| Flood | Peak resident memory, MB | The other token's slowest pair of reads, ms |
| --- | --- | --- |
| 2,000 stalled packed subscriptions of all streams | 529, 676 | 160, 367 |
| 200 clients with requests of 180 kB | 851, 915 | 702, 623 |
| 200 stalled reads of all values | 851, 932 | 228, 108 |
| 1,000 stalled unpacked subscriptions of 7,920 streams | 851, 932 | 251, 229 |
| 100 stalled history pages of 200,000 samples | 851, 932 | 65, 61 |
| 100 stalled history streams | 898, 932 | 112, 115 |
| 50 stalled reads of windows of all streams (second run only) | 1,098 | 81 |
| All together | 984, 1,137 | 528, 442 |

The release without a budget exits during the first row.

## What remains

- Decoded history is bounded by the number of scans, outside the budget.
- Connections that send no valid token are not counted.
- Names near the limit of 128 bytes make a value larger than its charge.
