# Frames that are too large for the link

All data is simulated.

## The problem

An encoded frame cannot be changed, and precedes all newer ones of its class. An import of 5,000 rows (`limit-low-import-makes-normal-stale`) put tens of seconds of
the link into one lane's frames, and made the other devices stale for 11 to 29 s. This is still open. A cut to a small backup leaves 20 s of it in the frames of all lanes.

## Options

| Design | Verdict |
| --- | --- |
| A request limits the frame's bytes | Not built. It needs a new field, and misses devices of 0.5.0, a full buffer, and `high` while that sends each row at once. The device's estimate for exact channels is 0 before their first frames. The rest of the import would stay the oldest rows, which the order of deadlines serves first. |
| A large frame waits in a queue of its own, behind all others | [Built and removed](#deferring-the-lane). |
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

632c2a83 and 5f47ae90 built this, and the commit "Stop deferring the frames of an import" removed it. The gateway dropped nothing. The frames of a `normal` or `low` lane that was late in any order moved behind
all others, for as long as the site's demand before the import and that of the other lanes fit 90% of the link. Otherwise they returned to their position at once.

The others' `normal` was then stale for 0 s in imports of 2,000 to 40,000 rows, and both earlier reproductions of hidden alarms raised 8 of 8. But the device leaves frames that are unsaved for 30 s to backfill,
so a deferral is a rejection with a delay:

| Version | Fault |
| --- | --- |
| The demand before the burst stands in for the lane's own, whose report is far too high for about 15 s | A lane that overloads the link seems to fit while its source is stalled. |
| No deferral within 5 minutes of an overload | [It hid trips](../bugs/link/fixes7-deferral-hides-alarms.md) when the lane's own storm began with the burst. |

No order at the gateway ends this bug safely. The link needs all of those 30 s for any burst of that size, and a larger one has first frames that arrive in time only if they go first. Deferring only while
slack remains would be safe, but helps only bursts of about 10 to 15 s, and was not built. A fix needs a device that keeps the events of the rows that it gives up.

## A cut to a small backup

`TestCutToASmallBackupKeepsNormalAndLowFresh` has 47 kB of frames in 200 lanes, 235 bytes each, and `high` leaves them about 3 kB/s. Rejecting all of them was tried:

| | Worst lag of `normal` and `low` |
| --- | --- |
| The frames stay | 28.4 s |
| All are rejected, and a keyframe has 38 bytes and 2 per channel | 21.5 s |

The keyframes take 21 kB without their bindings. The oldest value is 4.4 s old when `high`'s own backlog has drained, so at most 17 kB can arrive within the limit of 10 s.
Neither choice can meet it. Real predictors would also have to learn again, which the model devices do not pay for, so the frames stay.
