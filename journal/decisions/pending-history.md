# Decimation on shore: flags, watched conditions and pending history

Superseded by [Positions](row-positions.md).

## The problem

A decimated lane sends one sample in eight to sixty. Each is right, but three things that shore derived from a
complete sequence become wrong: a watched condition can miss an excursion, a time-weighted mean holds a sample across
readings that it never saw, and a window reports full completeness. The gap threshold does not help: it is 350 ms at
10 Hz and 2 s for a `high` channel without an interval, and a decimated `high` frame covers less than 2 s.

The frame carries one flag. It does not say which rows were skipped, and the link has no room for that.

## The flag belongs to the lane

| Option | Result |
| --- | --- |
| A value is flagged if its own frame was decimated | A 10-minute channel would stay undetermined for 10 minutes after the overload, and each value would have to keep its guards. |
| **A value is flagged while its lane is decimated** | The same rule as for shedding. A watch needs the lane's values again when the flag or its guards change, which `Batch.Restated` already did for a resumption. |

Packed rows use their last free bit, which the previous release's client masks out.

Guards of exact channels were never sent to devices, since such a channel cannot straddle. But decimation skips a
counter's changes, so its guard was reported as applied and did nothing. The device also compared an integer's bits as a
float. Guards now reach counters.

## What is pending

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| The device lists the skipped rows | It costs bits when there are none. |
| One range per decimated frame | 4,500 ranges per `high` lane and hour, in every snapshot. |
| One range per lane and run | Wrong for tags with their own timestamps, whose skipped samples lie before the lane's newest time. |
| Trust the declared interval: nothing is skipped below 1.5 intervals | A source that reports by exception declares its heartbeat, and its bursts would count as complete. |
| **One range per channel and run** | 16 bytes per channel and run, and at most 16 runs per lane. |

Everything between two decimated samples counts as pending, so completeness is too low rather than too high: near 0
instead of 1/60. A channel whose interval exceeds the longest frame is pending only for one frame before each sample,
since every frame has each channel's last sample.

Backfill repeats all rows of a decimated frame, oldest first, so one time per channel marks how far a range is cleared.
Three things break that order, and each has a rule and a test:

- A refused timestamp can lie anywhere. Tagged rows clear nothing.
- A lane resumes with samples that backfill can have brought already, which would never clear. The backlog keeps each
  channel's newest backfilled time.
- A full spool drops rows, and backfill then passes them. The lost part moves to the store first, and stays a gap.

A rebuilt rollup's fingerprint had the whole hole in it. A pending range grows with every frame, which would have
rebuilt every window of a storm on every read, so only the part inside the window counts.

## What the checker found

All data is simulated.

- `storm`, 60 turbines on 20 kbps: 46 values were flagged without an announcement. A lane was shed before its first
  value, by a frame without rows, whose effective time is cluster time; it resumed with an older sample. With
  `storm-random-times` there were 22. The start is now repeated for such a row. Widening had the same fault for a lane
  without values.
- A wrong guess: that the random fault scenarios would exercise decimation. A planted bug that never clears a pending
  range survived 200 seeds, because 3 to 5 turbines fit those links. `TestRandomFaultsUnderDecimation` adds tight bounds
  and a fade.
- That test failed on 7 of its first 60 seeds, with skipped readings in no gap. Gaps ended at cluster time, and a source
  clock may lead by 2 s. They now extend to the live value, and 100 seeds pass.
- A planted bug that skips events survived those fault runs too: the checker excuses a skip near any fault or keyframe.
  `TestDecimationHidesNoEvent` has a fade and no fault, and finds it.

## Rows that no spool has

Rows that a wipe or a power loss destroyed are never reported as lost, so their range stayed `PENDING` until retention
ended. Moving it to the store as lost at a checkpoint was rejected: a checkpoint's time is that of one row, so a lagging tag
would be lost for good although its rows arrive, and so would the rows of a replaced device that returns. Instead the run
stays in the backlog, and a read calls it lost if it is of a former incarnation and the checkpoint has passed it. Backfill
can still clear it. A lagging lane of a restarted device can read as lost until then.

## Skips that are not decimation

After a second without a link, a lane leaves its rows to backfill and resumes with each channel's newest sample. Nothing in
that frame said so. History, alarms, watched conditions and the checker each inferred the hole from timestamps, with four
different thresholds. A hole below 2 s was complete in history, and an audit saw 5 guarded crossings hidden from a watch in
184 rejected segments.

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Treat every keyframe as a skip | An outage under 10 s keeps its segment. And backfill need not repeat the keyframe's rows, so the range would never clear. |
| One bit per channel | Exact, but up to 80 bits per resumption, which shedding in rotation repeats. |
| The resumed samples in a frame of their own | One more frame per resumption, when the link is fullest. |
| **A flag for the frame, whose rows backfill repeats** | One bit in each change of allocation, and a second for the cause. The twin treats the frame as an unguarded decimated one. |

The flag has a cause because the checker must still find shedding that was not announced. It used to excuse any skip
within 3 s of any keyframe or interruption at the site; it excuses only the flagged value, and a run without faults must
have none. A wiped device cannot know of a skip, so the checker takes that from the scenario.

Backfill no longer passes an unsaved live row. Without that, a backfilled sample did not prove that all earlier ones had
arrived. It delays backfill by at most a round trip.

Each of these then still left a hole without a gap, and has a test:

| Hole | Found by | Fix |
| --- | --- | --- |
| The report of a loss precedes the frame that states the skip. | Reasoning | The backlog keeps the last four lost ranges. |
| Backfill overtakes the report of a loss, and clears the range. | The audit: 1,485 samples | The backfill frame states the loss. Waiting for the report would starve backfill while a small spool overflows. |
| A crash or a wipe takes rows that no record counts. | The audit, and 1 seed of 375 | The device reports the restart, and no sample holds across it. It is no `lost` range, because a kill loses nothing and must raise no alert. |
| A lane resumes in two frames, and the second one's advance of 40 ms was taken for the length of the skip. | 2 seeds of 1,500 | A frame that states a skip limits nothing. |
| The twin refuses the flagged frame as late, so the next value has no flag. | The audit, after steps of cluster time | The twin flags the value after any sample that it refused. |

The opposite fault showed too: a lost range made the pending rows before it lost for good, although a full disk still holds
them. That part stays in the backlog until backfill has passed it.

## A refused reading is not a skipped one

One fade seed in 125 reported a reading with neither a sample nor a gap. The first guess was that the frame length had
narrowed the gap wrongly: frames of 67 ms, a channel of 100 ms, and a gap over only the last 67 ms. But the device had
skipped nothing there. Its caller's clock stepped back by 2 s, 1.5 s after both live samples were written, and the refused
reading fell between them. No frame can state a reading that does not exist yet. Wider gaps had hidden the checker's error.

| Option | Why not |
| --- | --- |
| Make the whole distance pending | The seed passes, but the same reading between two undecimated samples is in no gap either. |
| Exempt devices whose timestamps have gone backward | One device in each run would go unchecked. |
| Exempt every refused reading | A device does state the skip of a reading that it refuses as future, or as below a restore's floor. |
| Exempt a refused reading that was not written between the two live samples | Built first. In 1 of 10,020 new seeds the clock stepped back during a skip, and backfill had brought the accepted readings around the refused ones. |
| **Exempt a refused reading that was not written between its accepted neighbours in time** | Every accepted reading is still checked. |

## A slow tag that delivers late

A slow channel is pending only for one frame before its sample. That assumes that a frame's samples lie within its advance
of the lane. A tag with its own timestamps can deliver two samples at once, the first from 10 s earlier. Decimation skipped
that one, and history held the previous value across it with no gap. This was found by reading; no workload has such a tag.

| Option | Why not |
| --- | --- |
| The whole distance is pending | A 10-minute channel would have no mean during any overload. |
| The frame states a skip | Watches on the lane become undetermined. |
| **The device sends such a sample** | It costs bits only if a channel slower than the frame has two samples in it, and one is late. |

## Before a channel's first live sample

The audit read history during the refill after an empty start, and found 29 rows missing with no gap. They lay between the
newest refilled sample and the first live one. A first sample opened no range, on the ground that decimation never skips
it. But a frame that states a skip follows any number of unsent samples, also when a new device writes before it connects.

A range from time 0 would call the years before the device existed pending, and lost after a wipe. The range therefore has
no start until backfill brings a sample; history has no sample before it until then, and reports `NO_DATA`.
The first version left out the start of the frame's own range, which hid what that frame had decimated: 2 of 125 fade seeds
failed. The time before the first sample is a run of its own.
