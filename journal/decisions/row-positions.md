# Positions: counting the rows that shore lacks

Superseded by [Gaps from what the device states](stated-gaps.md).

All data is simulated.

## The problem

Shore derived pending and lost gaps from timestamps and a skip flag ([pending-history.md](pending-history.md)). Each failed
seed had added a rule, and an audit still found wrong answers:

| Case | Before | Now |
| --- | --- | --- |
| A device restarts in an outage with its clock an hour behind | The outage read `no_data` | `pending` |
| Nine damaged spool bytes, so nine rows | 52.7 s lost, for good | 1.8 s |
| A first-release backup is refilled | `lost` between all samples | No gap |
| A power loss takes rows that shore had, and shore then loses them too | No gap | `lost` |
| `TestRandomFaultsUnderDecimation/5020761` | `no_data` | `pending` |

The device knew the answer to each by row number.

## What a position is

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| A row number per lane | A frame's count would always be free. But a damaged record does not say which lanes it had, old spools have no such number, and a channel that changes its priority has no order. |
| One index line, with a random jump at each start | No boot count, but after a rollback the new rows can precede the old ones, and every count in the spool would have to skip the jumps. |
| Installation, boot count, index, and the scope as a tie-breaker | It has no order between two installations, and a disk that is rolled back by two starts sorts before rows that were already evaluated. |
| A position for every row | Frames merge and reorder rows, and a live frame has no bits to spare. |
| **Lineage, boot count, spool index, with a range per frame** | Shore numbers the lineages, so new rows always follow all earlier ones. Within a frame, each channel's samples are in order. |

A rollback shows as a boot count that shore has seen with another nonce. The first version sent only the present start's
nonce, which misses a disk that is rolled back and starts twice before it registers. The second listed the starts since the last
accepted one, and took all of them for new: an offline start that both disks shared was then counted twice. A lineage now remembers its last 8 starts.

## Positions without a row

Most positions between two starts do not exist, and a slow lane has no sample in most rows. Shore must not wait for either.

| Option | Why not |
| --- | --- |
| The device lists its starts with their first and last rows | One message per start in every registration, and nothing for slow lanes. |
| Losses travel in the lane's backfill | Everything is in order, but overload stops backfill, and a full spool would go unreported. |
| **A backfill frame closes all that precedes it, and a checkpoint does so for all lanes** | Backfill was already oldest first, so this costs nothing. |

Closing must not hide a real row. A pending range that a frame has ended has a sample in its last row, so if a later start
passes that row without sending it, it is lost. I first applied that only at the end of a start, and an alarm seed found
the same rows between saved ones, after a rollback.

## Times

History is read by time, so missing positions still need times. A range for the whole lane is wrong for tags with their own
timestamps, and one that the device states is ruined by a single row dated 50 years ahead. Each range therefore keeps each
channel's neighbouring samples *in the order of positions*. Timestamps describe a range, and never open or close one.

A stricter checker, which asks for a cause for every gap, then found these:

| Wrong answer | Fix |
| --- | --- |
| After a restore, the rows before the first live sample read `no_data`. | They are pending from the time of the device's checkpoint. |
| The clock stepped back within a range, so its end preceded its start. | It ends 2 s after the cluster time of its last frame. Without those 2 s, a leading source had rows in no gap. |
| That end made up to 23 s of delivered rows lost. | A wrong guess: let later backfill shorten the range. The later rows had often arrived live. A lost range without samples of its own now ends at the next sample. |
| The rows that shared a frame with the resumed samples read as lost. | Such a frame lacks only what precedes each channel's first sample. |
| A rolled-back disk sent saved rows again with estimated times, and history held both. | Shore marks a tagged row at a saved position as a repeat. |
| A channel that had changed its lane got a lost gap from the other lane. | In a lane that is new to it, its range starts at its live value. Backfill of a start that had it elsewhere moves the range on. |
| A damaged file header gave its rows a new scope, and a refill doubled them. | Progress records repeat the scope. |

The refill of a first-release backup had a cause outside the inference: a spool of version 2 took the time of its first row
after the upgrade for that of its first row ever. Likewise, a damaged header made the run before it end at time 0, and
its estimated times lay 57 years ahead.

## Cost

Bits that the rows add to a decimated frame, with 60 turbines in `storm` on 16 kbps, seed 5:

| Coding of the count | `high` | `normal` | `low` | All frames of the run |
| --- | --- | --- | --- | --- |
| From the time since the last frame, at the segment's own rate | 0.58 | 1.63 | 1.37 | 6,309 |
| With priors for the flags, and no flag for "one per scan" in a decimated frame | 0.61 | 1.74 | 1.47 | 5,981 |
| With the declared interval as the first rate | 0.01 | 0.01 | 0.01 | 89 |

I had blamed the learning of the flags. Nearly all bits were in the first two frames of lanes that started decimated, and had no rate
yet. With `storm-random-times` on 30 kbps, whose rows interleave at random, the count takes 5 to 9 bits a frame, which is 2.6% of
that link. Its survival rate was not measured.

`simulate --workload storm --kills 1 --skip-history`, 600 turbines, the rates in kbps that met survival. Each is a cliff, and
varies by about 2% with any change of the traffic.

| | Second release | First coding | Chosen |
| --- | --- | --- | --- |
| Cold, seed 2011 | 102 and 104, not 101 | 106, not 104 | 104, not 102 or 103 |
| Cold, seed 2012 | 102 and 104 | | 102 and 104 |
| Trained, seeds 2011 and 2111 | 88 to 90, not 86 | 89 and 91 | 88 and 90, not 87 or 89 |

The code did not shrink as I had expected. The inference had about 490 lines. Positions, ledgers and the times of ranges have about 1,300, of
which about 300 encode state and convert that of earlier releases.

## The cases that remained

Each option that was not built was compared by reasoning.

**More than 32 ranges.** Joining two ranges made the delivered rows between them read as missing. A higher limit only moves
the error, and loading ranges back from the store would make the state machine depend on a store that is ahead of it during
replay. A join now writes one record of the rows between the two, which stays true for ever, and a read subtracts it.

**A clock that steps back among pending rows** (`TestAlarmsUnderRandomFaults`, seeds 200148 and 200944).

| Option | Result |
| --- | --- |
| Extend every range around a restart to the time of its frame | Delivered rows would read as pending after each ordinary restart. |
| A control message for each run of timestamps out of order | A live frame can overtake it, and a stopped clock would send one with each frame. |
| The times of omitted rows in each frame | Exact, but the spool would have to keep those times for every pending range and lane. |
| **The registration states the times on both sides of the restart** | It precedes every frame, and costs at most 12 bytes for present times. It fixes 200944. |
| **A range whose neighbours descend also covers the time before the later one** | The earlier one was not in the future, which bounds how long the range took to write. It fixes 200148. |

**A damaged row among refused timestamps** (200331, 200728) was in no gap, because refused rows are no neighbours. The loss
report has the times of the rows next to it in the spool. Those can be far apart, so they count only if no sample lies between them.
The saved readings that 200728 and 200378 seemed to lose were an error of the simulation, which took a progress record
for the row before it.

**A restore before the device has registered after a power loss.** Nobody can count those rows. Reporting a loss after every
unclean stop would be false after a crash, which loses nothing, so the spool compares the host's boot ID. The first
version also reported a power loss during an outage, of which shore cannot have had a row (`TestRandomFaultsUnderDecimation/23`).

**A power loss with the link up** read `no_data` in the lanes that had lagged behind `high`, because the spool reported those
rows only in a later epoch. It now reports them at once, and each lane keeps those that it has saved.

**Six minutes to register after a rollback** (200288). The guess was the 60 s that free a name, since the device's status still
showed a refusal. A trace showed that the name was free after 5 s. The device then waited for a channel list: the twin asked the
longest-waiting device, each retry renewed this one's time, and three ended incarnations took turns for ever. The twin now asks the
one that registered last, and any answer replaces the refusal in the status.

**Wrong neighbours** made delivered rows read as lost, in several ways that new seeds found.

| Seed | Cause | Fix |
| --- | --- | --- |
| 115 | The frame after lost rows had no sample of a channel and no later time, so the range kept the end of the whole outage: 20 s. | It ends at the next sample. |
| 310063 | A channel joined the lane after the lost rows. | It lacks nothing in them. |
| 320008, 320207 | A channel that was new to the lane started at its live value, although backfill had passed that. | A lost gap starts at the lane's last sample if that is later. Doing so for pending gaps hid skipped rows (seeds 4 and 95). |
| 320478 | A channel that had left the lane took the last row of the next frame as its neighbour. | It takes the first. Giving it no gap at all hid a lost row (seed 107). |
| `TestRandomFaults`, 310140 | Only backfill had brought a channel's last sample, and later ranges started at its last live one. | Backfill replaces that neighbour. |

**An audit on real processes, and nine alarm seeds** (`TestAlarmsUnderRandomFaults`).

| Case | Cause | Fix |
| --- | --- | --- |
| 3.7 s of pending rows read as lost, and PromQL had no warning | Rows between a lane's last frame and a reported loss were in no range, so the loss absorbed them. The warning was right about the ranges. | They are pending until a checkpoint passes them. |
| A lost gap began at the last intact row | The spool reported that row's time, although the report's times are inclusive. | It reports the next millisecond. |
| 330192, 410173 | A device that had just started accepted rows 5 s or 10 years ahead. As neighbours, they hid the pending rows after them. | A pending range after such a sample also covers the time from the last one that was not in the future. Dropping it as a neighbour was a wrong guess: cluster time can lag, and lost rows then got the wrong times (510039, 510107). |
| 320142, 320380 | A read cut every gap at the present. | A lost gap between two later samples stays. |
| 320484, 330290 | The last rows of a killed device were damaged before the end mark had counted them. | A row record of full length with a wrong checksum is a lost row. |
| 410067 | A power loss was reported from a time 45 s behind, so it spanned delivered rows. | A loss that no frame has passed ends at the next sample. |
| 410145 | A frame that omitted only refused samples was treated as decimated once its rows were lost. | Only an unusual distance between its samples is a gap. |
| 410152 | A range had only the channel lists on both sides of it, and a start in between had another. | Backfill adds its list to the range after it. Adding it to the rows before it too made a channel from another lane read as lost (510208). |

## What stays inexact

See [open/rows.md](../open/rows.md).
