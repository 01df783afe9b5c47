# Frames that are too large for the link

All data is simulated.

## The problem

An encoded frame cannot be changed, and precedes all newer ones of its class. An import of 5,000 rows (`limit-low-import-makes-normal-stale`) put tens of seconds of
the link into one lane's frames, and made the other devices stale for 11 to 29 s. A cut to a small backup leaves 20 s of it in the frames of all lanes.

## Options

| Design | Verdict |
| --- | --- |
| A request limits the frame's bytes | Not built. It needs a new field, and misses devices of 0.5.0, a full buffer, and `high` while that sends each row at once. The device's estimate for exact channels is 0 before their first frames. The rest of the import would stay the oldest rows, which the order of deadlines serves first. |
| A large frame waits in a queue of its own, behind all others | [Chosen](#deferring-the-lane), for `normal` and `low` on a site that can backfill. |
| The gateway rejects the segment | Built in 35653c1e, narrowed in 8cae9aa4 and 090235e2, and removed by the commit "Stop abandoning late frames". It knows the real bytes and the real rate, and every released device already answers a rejection with its latest samples and backfill. |

With it, the other devices were stale for 0 to 0.3 s in imports into `low` and `high`. But each version had a fault:

| Version | Fault |
| --- | --- |
| From half of the lag limit on, and every such lane is shed | One that takes over half of the link stayed shed for seconds after a pause, since restoration is gradual. |
| The same, and shed only if it fits at no step | [It hid guard crossings](../bugs/link/fixes-abandoned-frames-hide-crossing.md), because backfill does not run in an overload. |
| From the whole limit on, for a device without guards, on a site with spare capacity | It hid the trips of exact channels, whose rules have no guards, when an overload began with the burst. |

The gateway cannot know which events a frame holds, nor whether backfill will follow, and a stale value is better than a missed alarm. A fix has to be in the device:
it would encode the rejected rows again from its spool, decimated. That was not built, and would not help an import of exact channels, whose every change is an event.

## Deferring the lane

The gateway drops nothing. A lane whose unsaved frames exceed what `high` leaves of the link within the lane's lag limit is stale in any order. Its frames move behind all
others, no more are requested, and the allocator counts them only as a reason to shed. A device still leaves frames that are unsaved for 30 s to backfill, and
deferral makes that more likely. It therefore needs a site that can backfill:

- The link and shore allow backfill.
- The site's nominal demand has fit 90% of the present rate within a lag limit before the import. That demand stands in for the lane's own, whose report is far too high for about 15 s.
- The nominal demand of the other lanes still fits.
- No overload of over 30 s has ended within 5 minutes. Its source may only have been stalled, and a later burst would then never be backfilled.

Unlike a rejection, this can be undone: in the allocation in which a condition fails, the frames return to their position. In `limit-low-import-makes-normal-stale` the others' `normal` is now stale for 0 s, and both
reproductions of the hidden alarms raise 8 of 8.

| Not built | Why |
| --- | --- |
| Deferring only while the frames can still arrive within 30 s, or cannot in any order | By calculation, imports of about 12 to 30 s of the link would still make the others stale. |
| Leaving a deferred lane out of the allocator | A lane that is too heavy for good would never be widened or shed. |
| Deferring `high` | The device's other lanes depend on those frames, and share checksums with other devices. The device would also leave for the standby, and split the site. |

An overload that starts after the device has given up delays the alarms of those rows until backfill runs, as after an outage. Without deferral, the other devices' lanes were shed instead.

## A cut to a small backup

`TestCutToASmallBackupKeepsNormalAndLowFresh` has 47 kB of frames in 200 lanes, 235 bytes each, and `high` leaves them about 3 kB/s. Rejecting all of them was tried:

| | Worst lag of `normal` and `low` |
| --- | --- |
| The frames stay | 28.4 s |
| All are rejected, and a keyframe has 38 bytes and 2 per channel | 21.5 s |

The keyframes take 21 kB without their bindings. The oldest value is 4.4 s old when `high`'s own backlog has drained, so at most 17 kB can arrive within the limit of 10 s.
Neither choice can meet it. Real predictors would also have to learn again, which the model devices do not pay for, so the frames stay.
