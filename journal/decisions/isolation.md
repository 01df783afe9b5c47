# Isolation between sites

## The problem

Reads had the priority of ingestion. Go's scheduler is first in, first out, and a reading passes about ten goroutines
between the link and a subscriber, so it waits behind every runnable request ten times. The slots for large replies,
history streams and scans were also per node, so one site could take them all.

All figures are from one shared 32-vCPU machine at load averages of 15 to 33, with simulated data.
[fleet-runs.md](../measurements/fleet-runs.md#isolation-between-sites) has the setup. I tuned on seeds 101 and 102, and the table
has three runs on other seeds. The first two columns alternated; the third ran afterwards.

| Load on site 1 | Site 2's `high` p99 lag in ms: before | With admission | Also decoding on the same cores |
| --- | --- | --- | --- |
| None | | 451, 461, 456 | |
| Point reads | 564, 601, 621 | 450, 456, 458 | |
| All values | 547, 601, 565 | 440, 453, 460 | |
| History pages and windows | 690, 787, 788 | 511, 532, 517 | 453, 456, 472 |
| All of these, and aggregates | 865, 980, 874 | 481, 495, 495 | 478, 498, 495 |

In single runs, aggregates alone went from 517 to 452 ms, and 5,000 concurrent point reads over HTTP/2 from 759 to 501.
Before, the mixed load also failed 62 to 165 of site 2's point reads,
and two of the six runs with history had an election; afterwards there was neither.

I expected backfill to need a limit too. It does not: the link already bounds it. With 6.4 million readings backfilled on
a site of 400 devices, the other's p99 was 462 ms, against 452 without, before any change.

## Design

Each row above is one limit's gain by itself, because each load meets only one of them.

- **Small reads: 64 in progress per site.** The slot covers the barrier. That is what bounds the work outside the handler,
  which is most of a read's cost: the barrier's messages wait in the same run queue, so new reads are admitted only as
  fast as old ones are written. There is no limit for the node, because a site without a quorum would hold its slots.
- **Large reads: half of the cores.** A core is taken after the barrier and returned before the first write, so neither a
  peer nor a slow client holds one. Connect encodes after the handler returns, so an interceptor takes a core again and the
  response writer returns it.
- **Fairness from two semaphores.** A request queues for its site and then for the node, so a backlog stays in its site's
  queue. That gives round robin without a scheduler of our own.
- **History decoding takes the same cores, span by span.** I first left it with its own half of the cores. The two halves
  then filled the node, which is the middle column.

The price is the flooding site's own throughput: 22 to 26% fewer point reads (23,000 to 29,000 a second on two nodes),
27 to 33% fewer replies of all values, and up to 61% fewer history replies. Its own paced point reads queue behind its flood:
their p99 rose from 150-190 to 250-310 ms.

## Options rejected on paper

| Option | Why not |
| --- | --- |
| A token bucket of CPU time | It needs a cost model for work that the handler cannot see, and refuses reads on an idle node. |
| Refusing instead of queueing | A refusal costs most of a read, and a closed-loop client repeats it at once. Only a full queue refuses. |
| Threads with a low priority for queries | A descheduled thread still holds its Go processor, and delays the collector's pauses. |
| One core for a whole history query | A query can run for a minute, and would block all large reads of a small node. |

## Stalled clients

A history stream sent from inside its scan, so six clients that stopped reading held all of a site's scans until their 15 s timeout. Eight unread
large replies likewise held its reply slots for a minute.

| Option | Verdict |
| --- | --- |
| Release the slot during each send | The slot bounds memory, and each of 96 streams could keep a million decoded samples. |
| Pause the scan at every send | A message is a tenth or less of the spans that are decoded together, and each pause decodes them again. |
| Pause only a stalled scan, in one pool | `GetWindows` takes a slot per device, so it would wait for slow clients 600 times. |
| A pool for streams, whose scans pause after 100 ms in one send if another waits (chosen) | A node can hold 16 scans instead of 8, and 4 of maintenance. |

Only the last was built. A reply that is already encoded cannot be paused, so it is aborted, after 2 s and only if another request waits.

On a demo of 20 devices with 3 to 5 minutes of history and 20 stalled streams, alternating, `GetWindows` of all streams took 0.04, 12.9 and 42.7 s
before, and 0.04, 0.04 and 0.05 s afterwards, as without them. I did not find out why the first run was not delayed; a stream that stalls
between two devices holds no scan.

## What remains

- Site 2's point reads still have a p99 of 14 to 64 ms under a flood, against 8 to 12 without. On 2 cores they share one
  with ingestion, the collector and the writes of large replies.
- Subscriptions are limited by their number and their [memory](api-memory.md), not their CPU, so thousands of full feeds would still take a node's CPU.

[api-memory.md](api-memory.md) replaced the slots for large replies, and the estimate of a request's size, and added a queue per token.
