# Subscriptions: fan-out, resumption and ageing

All figures come from one 32-core AMD EPYC machine that other work kept busy (CPU pressure 23 to 58%),
with the simulated 600-turbine demo. CPU times there are inflated by cache misses and vary by about 30%.

## The problem

Twenty readers of all 48,000 streams receive 9.6 million samples a second, and the whole demo has two
cores. One `Value` message per sample takes 96 bytes, 0.54 to 0.63 µs to marshal and 0.93 to 0.99 µs
to unmarshal (48,000 messages, three runs). That is 14 cores and 920 MB/s. The floor without
re-encoding is the 8 bytes of each value, 77 MB/s, copied about five times between the twin and the
reader's callback.

## Format

| Option | Result |
| --- | --- |
| A `Value` message per sample | 14 cores by the figures above. Kept for JSON readers, up to 10,000 streams. |
| Packed rows in one `bytes` field: a lane's values as raw words, bounds implied by the level | 0.24 to 0.28 cores for all 20 clients, and 0.04 to 0.05 per node. Chosen. |
| Send only changed values | Not built. It needs state per stream at both ends, which a resumed subscription lacks on the new replica, and adaptive predictors change most values anyway. |
| Send the codec's frames | Not built. Every client would repeat the twin's decoding, and would need its checkpoints to join. |

The client holds a dense row as one copy of its bytes and expands it only on lookup. What remains,
26 ns per sample, is 55% row decoding and cache misses in held state, and 29% the socket and protobuf's
copy (one profile).

Connect compresses with gzip by default when a client accepts it, as Go's and every browser do. It is
switched off at both ends, on the expectation that gzip cannot reach 77 MB/s on a core; that was not measured.

## No queues

A subscription reads the twin's ring of immutable batches at its own pace. A queue per subscriber would
need a limit, an overflow policy and a second mechanism for resumption. With the ring, a slow
subscriber and a resuming one are the same case: an index that is, or is no longer, in the ring.

## What sharing and coalescing gain

Server CPU of one node's subscriptions in a 4 s profile, in ms, three alternating runs each
(`go test ./client -bench Subscribers -demo DIR`). The node has a third of the subscribers.

| Variant | 20 × 48,000 streams | 200 × 2,000 streams |
| --- | --- | --- |
| Shared encoding, 20 ms coalescing (chosen) | 150, 180, 180 | 650, 670, 470 |
| Each subscriber encodes for itself | 280, 230, 410 | 440, 670, 550 |
| No coalescing | 130, 240, 210 | 660, 640, 770 |
| 50 ms coalescing | 220, 180, 110 | 620, 800, 440 |

Sharing saves about 45% where patterns are equal, and nothing where they differ, as expected.

I expected coalescing to matter most, and it is within the noise. The log already has only about 50
entries a second, so 20 ms rarely joins two, and 38% of the cost for partial subscribers is scanning
batches, which coalescing does not reduce. 50 ms would add lag for no measurable gain. The 20 ms stayed
as a cap on messages, until their timer proved to stall subscribers on a busy node ([fleet-stalls.md](../measurements/fleet-stalls.md)).

## Ageing on the client

A message can wait in a socket buffer for any time, while either process is paused, so its arrival time
says nothing about its age. The only instant that is certainly earlier is when the request was sent.

| Option | Problem |
| --- | --- |
| Age at the server plus the time since arrival | Underestimates by the time in the buffer. `TestP2TimeInASocketBufferCountsTowardAge` shows the case. |
| Map cluster time once, from the request's send time | Cluster time can step forward. Later values then seem to come from the future, and so fresh. |
| A periodic clock request | Needs a clock identity per node, and translation by every node that forwards. |
| Each message states the monotonic time since the request arrived, and cluster time at that instant | Chosen. It is causal through any proxy, and a forwarding node only adds its own delay. |

The drift margin grows by 1 ms a second, and a slow start stays in the anchor. Both only overestimate.
The client removes them by resubscribing when no message in 5 s seemed younger than 50 ms, which costs
one connection because the cursor makes it seamless.

My first version clamped a creation time that lay in the future to the present. That happens when the
client's clock stood still in a suspend, and the clamp would have hidden buffering from then on. It now
resubscribes instead.

## Conditions across a failover

An event is a change of state, so a new replica needs each stream's state at the cursor, and it holds
only the present values.

| Option | Problem |
| --- | --- |
| Evaluate in the client | Exact, but every language would have to repeat it. |
| Rebuild the state from the ring | A slow channel's previous sample can be older than the ring. |
| The client returns its known results | Loses a stale-then-fresh pair within the replayed range, because the deadline is unknown. |
| The cursor holds each stream's result and staleness deadline | Chosen. About 4 bytes per stream in every message, hence the limit of 10,000 streams. |

Staleness is judged at entry times and not on a timer, so that events depend on the log alone. The price
is an event up to one entry interval, 100 ms, after the deadline.

From the start of `Apply` to the Go client's handler an event takes 0.29 ms at the median and 0.96 ms at
p99 (in process, one frame per entry, 500 events). On the demo in a storm, from the leader's creation of
the entry, so including replication, fsync and decoding, the median was 4.5, 8.3 and 9.8 ms and p99 9.4,
18 and 43 ms, at a CPU pressure of 16, 31 and 65%.

## A failure that a random test found

Comparing held values with `GetValues` after random writes showed that a subscription forgot a lane's
shedding, and a channel's as-of time, when the device's channel list changed. The client now carries both
over as the twin does.
