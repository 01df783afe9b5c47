# The order of shedding announcements

## The problem

An announcement is a frame in its lane's segment, so it cannot overtake that lane's backlog. While `high` has a backlog the other
lanes get no capacity. In the five runs below, all 1,111 `high` lanes were announced as shed before their device's other lanes, though
the decision had the right order. What a log entry does must not change, so shore cannot infer the missing announcements.

## Options

A device can abandon a lower lane's segment and announce in an empty keyframe, which costs about 30 bytes with its binding. `high`'s announcement
waits until those are saved; sending all three together would not do, because a block orders its chunks by handle and can be lost.

The whole system in virtual time. Cells are seconds of staleness per `high` stream, shed ones included.

| Where the keyframes queue | Drop to 60 kbps | To 70 | Storm at 110 | Storm at 130 | Storm at 150, gateway killed | Latest `high` announcement |
| --- | --- | --- | --- | --- | --- | --- |
| None: the wrong order | 7.1 | 1.2 | 7.2 | 4.4 | 5.0 | 1.6 to 3.7 s |
| In `high`'s class, and the allocator discounts them | 10.6 | 4.0 | 11.4 | 6.4 | 6.4 | 4.6 to 8.6 s |
| **At the front of their own class** | 7.9 | 2.7 | 7.0 | 4.5 | 5.5 | 9.1 to 19.4 s |

Neither had an announcement out of order. The first (e1a46f6, without the discount; removed in 9d0f666) delays the `high` lanes that are still live. Without the
discount its bytes also caused more shedding: 473 lanes instead of 155 at 70 kbps.

We chose freshness over a prompt announcement, since a value is flagged stale by its age anyway. The order holds per device. For the whole site it
would need all 600 devices' keyframes first, 36 kB. Only delaying `high`'s announcement, with no keyframes, was not built: it would wait for the whole backlog.

## With late encoding

The lower lanes have no backlog of frames any more, so their announcements are ordinary empty frames in their own segments, and `high`'s
waits until those are saved. The keyframes and the link's reordering for them were removed.
