# Gaps from what the device states

All data is simulated.

## The problem

Shore [inferred](row-positions.md) the times of missing rows from neighbouring samples, across starts, channel lists, lanes and
clock steps. That had caused 55 bugs and was repaired case by case twice. Of 16 failures in about 3,300 fresh runs of the
simulation, 11 were wrong gaps. A case without a rule read as `no_data`.

One part of the inference was sound: within one timestamp scope, a channel's accepted timestamps ascend. The bugs came from
using neighbours where that does not hold. So a *run* is now exactly the domain in which it holds, and the device states
everything that crosses a run's boundary.

## Options

These were compared by reasoning, and only the last of each table was built.

| Times of missing rows | Why not |
| --- | --- |
| Extents alone | A decimated frame would need a statement, or would imply one range for its lane. With a channel whose timestamps trail by 30 s, that marks 30 s of delivered rows of all the others. |
| Extents by channel | The device would have to restate them as backfill proceeds. |
| A position in each sample, and gaps decided between samples | Rollups have no positions, so windows would need a second function. |
| **Extents, narrowed by channel by the samples of the same run** | Nothing is stated in a plain stream, under decimation or after an outage. An accepted extent can be as wide as the device likes. |

| What begins a run | Why not |
| --- | --- |
| A start or a channel list | An unchanged lane continues its segment, so its frames can overtake the registration and would count for the wrong run. Ending the segment interrupts the lane. |
| **A start or a timestamp scope** | A list is an attribute of a range of indexes. Alarms keep their position type, with the run number in place of the boot count. |

| Beyond the capacity for pending ranges | Why not |
| --- | --- |
| Store the delivered rows between joined ranges, as before | It is exact, but a read has to subtract them by position, and a later loss splits the joined range again. |
| **Run-length encode the limits, and count those** | A lane whose channels share their timestamps keeps thousands of ranges. Only a lane with hundreds of distinct times joins at 32. |

The old rules remain in the package `legacy`, because the log of an earlier release has to give the gaps that it gave. Translating
its messages into extents was rejected: those devices stated no times for pending rows, so the translation is the inference.

## What the tests corrected

The reference model passed with the default capacities at once. With all capacities at 2 it found one fault twice: a joined
range lost a channel's lower limit, and the estimate for that case began too late. The simulation found the rest.

| Wrong guess | What happened | Now |
| --- | --- | --- |
| A statement that is sent before a frame nearly always arrives before it. | They are in different segments, and the frame was first by 70 ms in the seventh alarm seed. | Until the statement arrives, unusual distances in the minute before the frame are pending. |
| Runs that a registration omits have rows. | A spool also omits empty ones, so the rows of the listed run before them were counted for the bridge. | The bridge after a listed run is empty. |
| An extent always limits its samples. | After damage at the end of a run, the device knows only a neighbour's time, and the intersection was empty. | An uncertain extent widens to the samples around it. |
| The next run's first timestamp ends a crash for every channel. | A channel with its own timestamps resumed 100 ms later, and its destroyed reading was in no gap. | A second range covers the time after it. |
| Refused timestamps can be joined if they are close. | Out of order, they cannot be narrowed, so one damaged row made 4 s lost. | They must ascend, backfill narrows them, and such a join is a capacity's last choice. |
| The sample after the end of a run is from the next run. | After a step back of the clock it was from an earlier one, and a channel that had paused got a lost gap (seed 9700039). | The range is void if it holds a sample from before the next run. |
| Shore can enforce the as-of floor of a replaced disk by itself. | The writer then gets no warning for a row that never becomes live. | The directive states the floor. |

## What changes for a reader

A lost gap starts at the first lost reading, not 1 ms after the sample before it. Skipped rows of a replaced or rolled-back spool read as
`lost` and uncertain from the next registration on, since that disk can return. They were pending until a checkpoint.

## Rows without positions

The first two releases stored no positions, so no saved row narrows what their upgraded spool states. Saved history read as `pending`
in 10 of 20 runs of `TestUpgradeFromRelease`, and would have stayed `lost` had the spool dropped those rows.

| Option | Result |
| --- | --- |
| One lower limit per channel, at its first pending sample | Not built: saved rows between two pending ranges stay pending. |
| Limit the extents to the times that the release lacked, and label existing gaps from the device's checkpoint on | 3 of 16 runs failed. A checkpoint has the time of its file's first row, so the label took 100 ms of a stored `no_data` gap. |
| **The same, with a label only for the first release or a loss, and a spool that states its first pending row's own time** | 20 of 20 runs passed, at a load of 50 on 32 cores. |

## A loss that is stated twice

After a restore a device states damaged rows again, with rougher times. The first fix computed the certain gaps without any
uncertain loss, so a certain one also absorbed a disjoint uncertain one. Leaving out only those that overlap a certain one was
rejected: that overlap can lie beyond a read's margin, so a subrange would read differently. An uncertain loss now gives up just the gap of
each certain one that it overlaps. The model had checked only the ledger's output, and now checks the gaps too; it fails on the first fix in seed 36.
