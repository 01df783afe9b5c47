# Frames that are too large for the link

All data is simulated.

## The problem

An encoded frame cannot be changed, and precedes all newer ones of its class. [An import](../bugs/link/limit-low-import-makes-normal-stale.md) put 40 s of
the link into one lane's frames. A cut to a small backup leaves 20 s of it in the frames of all lanes.

## Options

| Design | Verdict |
| --- | --- |
| A request limits the frame's bytes | Not built. It needs a new field, and misses devices of 0.5.0, a full buffer, and `high` while that sends each row at once. The device's estimate for exact channels is 0 before their first frames. The rest of the import would stay the oldest rows, which the order of deadlines serves first. |
| A large frame waits in a queue of its own, behind all others | Not built. The lane stays stale until its device gives up after 30 s, and the bytes that were sent meanwhile are wasted. |
| **The gateway rejects the segment** | Chosen. It knows the real bytes and the real rate, and every released device already answers a rejection with its latest samples and backfill. |

A segment is rejected if its waiting frames alone take more than the lag limit on the link. A lane that would not fit at any step is shed too, or it would be
rejected again and again, and never count as overdue. No segment is rejected for less than the largest likely keyframe, 12 bytes per channel and 160, since its
successor could be rejected for ever.

Two broader versions were wrong:

| Version | Fault |
| --- | --- |
| From half of the limit on, and every such lane is shed | One that takes over half of the link stayed shed for seconds after a pause, since restoration is gradual. |
| On any site, and also smaller segments while the whole queue is late | [It hid crossings](../bugs/link/fixes-abandoned-frames-hide-crossing.md), because backfill does not run in an overload. |

So the frames stay if the device has a guard, or if backfill may not follow at once. Such an import still holds up the others for up to 30 s
(`TestImportOfAGuardedDeviceKeepsTheOthersFresh`). To end that, the device would have to encode the rejected rows again, decimated, from its spool. That was not built.

## What it does not fix

`TestCutToASmallBackupKeepsNormalAndLowFresh` has 47 kB of frames in 200 lanes, 235 bytes each, and `high` leaves them about 3 kB/s. Rejecting all of them was tried:

| | Worst lag of `normal` and `low` |
| --- | --- |
| The frames stay | 28.4 s |
| All are rejected, and a keyframe has 38 bytes and 2 per channel | 21.5 s |

The keyframes take 21 kB without their bindings. The oldest value is 4.4 s old when `high`'s own backlog has drained, so at most 17 kB can arrive within the limit of 10 s.
Neither choice can meet it. Real predictors would also have to learn again, which the model devices do not pay for, so the frames stay.
