# Timestamps and ages on the device

## Problem

An age must never be underestimated, whatever the device's wall clock does. A frame states one number,
`ClockErrorMs`: how far its timestamps may lead the cluster time of their sampling. For `Write` that is
measurable. For `WriteAt` it is not: a wall clock 5 s ahead with readings 5 s late looks exactly like a
wall clock 5 s ahead with right timestamps and no delay.

## Options

These were reasoned through; only the last was built.

| Rule for `WriteAt` | Late readings stamped by a wrong wall clock | Right timestamps, wall clock stepped |
| --- | --- | --- |
| Sampled no later than the call | look fresh: wrong | fresh |
| Always charge the wall clock's lead | stale | stale for as long as the step lasts |
| Charge the largest recent lead of any timestamp | look fresh if always late | fresh, but one bad timestamp makes the lane stale |
| Charge a step only if the timestamps jumped with it | stale | fresh |

The last rule charges an error that exists at the start, since nothing speaks against it, unless it is
over 60 s: a caller on that clock would have every timestamp refused as future. Its cost is that a
device that starts with its wall clock 2 to 60 s ahead, and has right timestamps from elsewhere, is
flagged stale until the clock is corrected. `TestDelayedReadingsFromAWrongWallClockDoNotLookFresh` and
`TestRightTimestampsStayFreshThroughWallClockSteps` cover the two columns.

## Details

- The lower bound of cluster time is the maximum over heartbeats, decayed by 700 ppm. Using the latest
  heartbeat would let one that waited in a paused process's socket make right timestamps look future.
- `ClockErrorMs` rises at once with 24 ms of headroom, and falls only after 30 s or by over 300 ms. With
  20 ms of heartbeat jitter and a right clock it is set once in three minutes.
- A public `Device.Now()` was added for sources that convert a server's relative times (53dbb4e) and
  removed again (51e7559): a value read before the first mapping and used after it is wrong by the whole
  correction. `WriteRowSampled` takes a monotonic instant instead.
