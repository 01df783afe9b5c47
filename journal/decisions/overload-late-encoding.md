# Late encoding

All figures come from simulated turbines in virtual time, seed 1 for `storm`, with one kill of the leader. Seeds 11 to 19 and
draws above 1000 were not used. "Fresh" is the share of stream-seconds under the lag limit.

## The problem

Frames were encoded on a timer and then queued at the gateway for up to 5.6 s, where nothing could change them. Every decision
therefore had to be made seconds early, from frames that were up to 4 s old, and 39 constants made up for that
([overload-allocator.md](overload-allocator.md), part 2). On 128 kbps `storm` kept `normal` fresh for 58% of the time and `low` for
51%, with lags of 57 s.

## Roofline at 128 kbps

| Bytes per second | |
| --- | --- |
| Link | 16,000 |
| After 1% for the standby, 50 + 3 + 16 bytes of headers per 1,500, 1% of repairs, and probes | 14,780 (118 kbps) |
| `high` at the peak, nominal, 0.8 s frames | 25,000 |
| `high` decimated: 600 frames of about 14 bytes per interval | 14,000 at 0.6 s; 10,500 at 0.8 s; 7,000 at 1.2 s |
| The others decimated at `max_bound`: 1,200 frames of about 28 bytes per 8.6 s | 3,900 |

| Milliseconds of `high`'s 2,000 | |
| --- | --- |
| A packet's wait and sending, the way, the commit | 47 + 94 + 300 + 20 |
| One repair: the next packet, its acknowledgement, a wait, the packet again | 94 + 300 + 47 + 94 + 300 |
| Left for the frame interval | 700, which holds 6 or 7 rows at 10 Hz |

So at the peak 128 kbps needs an interval of 0.8 s, and one repair leaves 0.7 s. The survival rate is set by the repair time of
`high` and by the bytes of a one-row frame. No allocator changes either. A start has its own bound: 1,800 bindings and first rows
are about 150 kB, or 11 s of the link.

## Design

The gateway requests frames in deadline order while its queue is under one packet plus 20 ms. A request is a field of the heartbeat,
so it replaces a periodic heartbeat and adds few socket writes. At the lowest latency `high` still sends each row unasked: a request
per row would double the gateway's writes and decide nothing.

**A request has a span.** My first plan was that a frame always holds all unsent rows. Lanes that are served in turn at an age of
8.8 s then hold 4.4 s of rows on average, where the old queue held 7.6 s, so the buffer for a peak would have shrunk by a third.
Frames of only the oldest 2.2 s hold 7.7 s, but cost 22 kbps of overhead against 5.5. The allocator therefore picks the longest span
with which every next frame is on time. The floor of a quarter of the interval is where the overhead over a 12 s peak equals the
buffer gained: the square root of 2 x 48 kbit x 12 s / 200 kbps is 2.4 s.

**A request stays open** until the lane has a row. A slow lane thus sends each row at once, and needs no message to say that it has one.

**Requests are paced by count**, at lanes per interval, as well as by age. That replaced the devices' timers and their hashed phases.

## Against a timer

The alternative has the same reports, stages and decimation, but requests each frame when its interval is over (4 s for the others),
whatever the link holds. Its waits include the link's queue. It is `encodesOnTimer` in 25ae9c8 and 35babff, and was removed in 9917567.

| 24 draws (21 to 44), 100 turbines | `high` fresh | `normal` fresh | `low` fresh | `normal` fresh and complete | Announcements |
| --- | --- | --- | --- | --- | --- |
| The old allocator and link | 97.39 | 97.14 | 97.56 | 97.0 | 24,075 |
| Timer | 98.17 | 99.21 | 99.35 | 98.2 | 19,899 |
| **Late** | 97.92 | 99.72 | 99.70 | 99.1 | 19,432 |

| `storm`, 600 turbines | Timer | Late |
| --- | --- | --- |
| 140 kbps: `high`, `normal`, `low` fresh | 99.99, 99.54, 99.55 | 99.92, 99.90, 99.46 |
| 265 kbps: `normal` fresh; oscillations | 99.95; 2,172 | 99.65; 74 |
| 360 kbps: service; `normal` lag, p99 | minimum; 9.2 s | minimum; 8.9 s |
| Announcements in these three runs | 31,043 | 30,786 |

Most of the gain over the old design comes from the reports and from decimation. On `storm` the two variants reach the same service at
every rate that I tried, which I had not expected: with good reports the timer's queue is also sized correctly. They differ when the
link changes, because a queue of frames cannot be widened afterwards. Over the draws late encoding more than halves what is still
stale in the other lanes, and it needs no timers or phases on the devices, so it was kept. `high`'s figure in these draws is set by loss and fades; single draws differ by up to 7 points in either
direction, so the difference between the last two rows is noise.

## What went wrong

| Symptom | Cause | Change |
| --- | --- | --- |
| At 128 kbps the gateway held 104 kB for 13 s after the start | All 1,800 lanes had open requests before their first row, and answered together | A lane without a row for its segment is not requested |
| `high` fresh for 99.56% at 160 kbps and 99.84% at 230 | 600 bindings and first rows at once, sent unasked because an empty site is in the lowest-latency tier | A lane that is ready early sends an empty keyframe, and its first row waits for an allocation: 99.99% at both |
| Lags of 12 s at waits of 9.6 s, at 255 kbps | Two queued packets take 1.2 s at the 20 kbps that `high` leaves | One packet, less what `high` has queued |
| The link was idle for 9% of the time | My first fix scaled the others' queue by their share, to 300 bytes, which the link held back to fill a packet | The same |
| `high` late for longer after a fade (p98 2.2 s against under 2.0) | With one packet of `high` queued, the others' repairs went first | `high` may queue one more packet |
| The link was 40% idle at a storm's onset, and the buffer was missing at the peak | The last tier lengthened the others' interval to 4 s ahead of need | They stay at 2 s, and only a full link lengthens them. The nominal rate fell from 1,100 to 1,070 kbps |
| 3,000 turbines on real processes and a busy machine: `low` 30 s late on a link that was 80% idle, `high` p99 2.3 s | The gateway's ticks came late, and each asked for 20 ms of frames. Virtual time had never shown that | The queue follows the measured tick, rows that pile up end the short intervals whatever the load, and reports without a frame are half as frequent |
| `low` stale after a start, `normal` never | Equal deadlines went to `normal`, and a late lane's short frame was stale on arrival | Ties alternate, and a late lane's span grows by its lateness |

## Tried and dropped: measuring the throughput

When the link's estimate was too high, repairs took two thirds of it, the allocator saw room, and lanes were 20 s late (draws 28 and
31). I measured the bytes that new frames really got while lanes waited for room, and scaled the rate by that. With the link's new
estimator it gained nothing on the 24 draws (`normal` fresh 99.76 against 99.72, `low` 99.56 against 99.70) and raised the
oscillations from 1,337 to 2,244, so it was not committed.

## What it costs

A request is a round trip through the gateway's one lock, which a timer does not need. With CPU to spare that does not show: in two
alternating pairs of real 600-turbine storms on 4 Mbps, `high`'s p99 was 455 and 475 ms against 471 and 511, and the gateways took 0.60 and
0.56 cores against 0.56 and 0.42.

On a starved machine it does. With 3,000 turbines and a load of 60 on 32 cores, `high` was fresh for 57% of the time, against 94 and
99% for the last release. At a load of 32 it was fresh throughout. Ticks come late, and the pacer makes up for only 30 ms of each. A
frame and its report have since shared one acquisition of the lock. The cause was the writes to the devices under that lock; see
[gateway-runtime.md](../measurements/gateway-runtime.md).
