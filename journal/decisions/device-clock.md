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

- The lower bound of cluster time is the maximum over heartbeats, decayed by the drift bound. Using the latest
  heartbeat would let one that waited in a paused process's socket make right timestamps look future.
- `ClockErrorMs` rises at once with 24 ms of headroom, and falls only after 30 s or by over 300 ms. With
  20 ms of heartbeat jitter and a right clock it is set once in three minutes.
- A public `Device.Now()` was added for sources that convert a server's relative times (53dbb4e) and
  removed again (51e7559): a value read before the first mapping and used after it is wrong by the whole
  correction. `WriteRowSampled` takes a monotonic instant instead.

## Ordinary skew

The device refused a timestamp 250 ms past its upper bound, and the twin one 100 ms past the entry's time. Between the two
limits every write returned nil and nothing became live. Both use `clock.MaxSkew`, 2 s. The device refuses only what is
certainly further ahead, so on a 300 ms link up to 2.3 s passes; by the time of its arrival that is within the twin's limit.
Judging by the device's best estimate instead would have refused a source 1.9 s ahead whenever the estimate was 0.1 s low.
With `source_skew_s` at 0 and 1.9, `bench` on the example trace measured a median lag of 420 and 419 ms.

Before the first mapping the device cannot judge. Its wall clock could, but a device without a real-time clock would then warn
about every right timestamp. It counts those rows by their offset, and reports them once it can judge.

## Runs that never reach shore

A run's provisional rows took the shift that the next run measured, which put rows from a right clock 45 s early. No measurement
of such a run exists, so every rule is a guess and has to say so.

| Where the mark goes | Verdict |
| --- | --- |
| A kind of gap | A gap means no samples, and would lower completeness. |
| The segment header and the stored span | A run that mixes `Write` and `WriteAt` would need a segment per row. |
| One bit of the row tag (chosen) | Exact per row, about 2 bytes for these rows alone, and no new stored format. |

The guess is the run's own clock or the next run's shift, whichever gives the shorter downtime that is possible. Always keeping
the run's own clock would leave a device with a factory date outside the retention.

## Heartbeats that waited

I assumed that a delayed heartbeat is harmless, because it only lowers a lower bound. It also lowers the upper bound, which
decides steps back. Once the simulation started devices without cluster time, a paused device shifted its provisional rows by
-6.7 s (1 of 400 seeds). After I had fixed that for the first mapping alone, one stepped back by 5.5 s at a new era (1 of 1,200).
Any new mapping waits until a heartbeat, at least 50 ms later, no longer raises it. That costs one heartbeat interval.

Most other failures of the new faults were the checker's. Of several equal readings with one timestamp it took the first as the
live one, and it marks saved rows by ranges of time, which a timeline that steps back repeats.

## Cluster time that the device knows to be wrong

After a restore onto slow clocks, `Write` followed cluster time, and history had 21 s of rows stamped 24 s early, unmarked.

| Option | Verdict |
| --- | --- |
| Keep the device's timeline | History is right, but every row is future, so no `Write` device is live until the twins' clocks are repaired. That can take 5 minutes after the repair. Not built. |
| Follow, and mark with the row tag | Live frames have no tags, and a tagged copy is another reading than the live one. Not built. |
| Follow, and mark with a parameter of the frame (chosen) | One bit per change of allocation. The spool keeps the ranges of rows, so backfill, a refill and a restart agree. |

The first version compared the two eras' intervals at the change of era. The audit found 11,300 unmarked rows in the second
and third of three episodes. A first mapping with a round trip of seconds refutes nothing, and the step back comes later; a
test with such a mapping failed in the same way. The device sums its timeline's steps instead, and marks rows while the sum exceeds 2 s.

A step forward is ambiguous: it repairs slow clocks or follows fast ones. It counts as wrong only if the wall clock confirms
the earlier time. Not following it was rejected, because a site whose devices have no time service would then be stale after
the twins' first synchronization. The price is that P4 keeps such a device from being live after a restore, until the wrong
time has passed or its spool is emptied.
