# Several readings with one timestamp

## Problem

The audit stepped the wall clock of 38 devices back by 6.1 s. Their callers gave 530 pairs of rows one
timestamp. All were reported saved, and history held one of each pair, because a read merged by time: it
has to, since resending, backfill and widening all store a reading more than once. That broke P3.

A pair can arise in five ways: a timestamp that goes backward; one refused as future and later reached;
a stopped clock; a restart after a step, when the device knows nothing of its earlier run; and a future
timestamp written before the device knew cluster time.

## Options

| Option | Verdict |
| --- | --- |
| Keep both samples if their intervals are disjoint | Needs no format change, but two readings up to four bounds apart can overlap, which is the usual case for a temperature. Kept only for data without an identity. |
| Refuse the second write | The device cannot know after a restart, and the caller would lose the reading instead. |
| Send doubtful readings exactly, and drop those that another sample contains | Not built. 64 bits per reading instead of about 2 for as long as a clock is wrong, and a wiped device does not know what is doubtful. |
| A new segment at each repeat | Not built. A backfill segment starts once the last is saved, so a source that repeats in every row would drain 1.5 rows a second. |
| The spool index in every row | Not built. Live frames have no bytes to spare. |
| A series per device run, and the spool index of refused rows only (chosen) | Rows that can be live have ascending times within a run, so series and time identify them. The others travel only by backfill. |

By the formats, the cost is 4 bytes per segment, 1 byte per backfill frame of about 1,000, and about 2 bytes
per refused row. The codec's bits are unchanged, and a sample still takes 32 bytes in a read.

## What else had assumed one sample per time

- The scan bounded its memory by ending a pass at a time. A stopped clock puts any number of samples at one
  time, so a pass now ends at a time and a rank.
- A page token and the Go client's resumption named a time. Both now also count the samples at that time.
- Stored rollups of merged history had been computed with the old rule. Their fingerprint now has a version.
- The checker accepted one sample for several rows. It now requires a right sample for each reading, and
  no more samples than readings. One device of the seeded simulation steps its clock back, forward, and stops it.

## A wrong guess, and its price

A source that writes its rows again after a restart used to leave one sample each. I expected merging
equal samples of two runs to preserve that, since the codec is deterministic. A file of 2,000 rows sent
twice left 3,767 samples: which rows go live and which by backfill depends on timing, and so do the
predictions. The rule stays, because it merges exact channels and loses nothing.

From decoded samples alone, a replay cannot be told from a stepped clock with close values. One of the
two has to be wrong, and a repeated right sample is the smaller harm than a lost reading. The device, which
has the exact values, now [tells them apart](#sources-that-repeat-rows).

By the code, a new series within a run has the same price: a lane resumes with its latest samples under the new series, and
backfill sends them under the old one, so each channel can get one repeated sample. That needs a future timestamp before the
first heartbeat, or a reinstalled shore.

## Sources that repeat rows

The changelog first told users not to write old rows again. Two shipped sources do so under default settings:

| Source | After a restart, reload or reconnection | At 4ca00d3 | Now |
| --- | --- | --- | --- |
| MQTT | The broker delivers each retained message again. | 5 samples for 4 readings, with Mosquitto | 4 |
| Standard input | `cat` or `tail -F` starts over. | 3,904 samples for 2,002 readings | 2,002 |
| OPC UA, Modbus | Every sample, the initial value too, is timed within its session. | Not affected, by the code | |
| Trace replay | It skips to the present. | Not affected, by the code | |

Each figure was the same in three runs. Sparkplug is only an output.

| Option | Verdict |
| --- | --- |
| Subscribe without retained messages | Loses a reading that was published while the device was disconnected. |
| Skip everything up to the newest timestamp so far | Loses the readings after a clock step, which is the original fault. |
| Send a replayed row again under its first series | Not built. It needs a series per row, and a segment per change of series. |
| A digest file that the source writes | Not built. A crash separates it from the spool: a digest without its row loses a reading, and a row without its digest is just what `tail -F` repeats. |
| Digests that the spool derives from its own rows (chosen) | They are stored after their rows are synced, recomputed at a start, and dropped when their rows are lost. |

Only earlier sessions are compared, because a source with whole-second timestamps writes equal rows that are distinct readings.
Across sessions, rows that are equal in time and in every bit count as one, as equal samples of two runs already did.
Each channel's last sample is also kept by name, since a retained message can outlive any limit, and a reload often changes the channel list.

For 200,000 rows of 80 channels, alternating, an append took 2.7, 3.0 and 2.8 µs without digests and 6.7, 6.5 and 6.5 µs with them. Skipping a row took
2.1 to 2.9 µs, and `Open` 7 to 9 ms either way. The Go package leaves it off: its caller knows whether it replays.

The price: a sample that was spooled but never live, as during an outage, no longer becomes live when it is delivered again after a restart.
It reaches history, and the stream stays stale until its next sample, as with every other source. A live frame also leaves before
the sync, so a power loss can forget up to a second of rows that shore has; a replay then repeats those.

## An upgrade in the wrong order

The series changed the segment header without changing any version, on the belief that an old twin would merely reject it. It does, but an upgraded
twin accepts the same log entry, also on replay. The audit upgraded devices first: the replicas diverged and as-of went back by 16 s.

| Option | Verdict |
| --- | --- |
| A log entry that enables series once all members are upgraded | Complete, but it needs the members' versions and a start-up path for new clusters. Not built. |
| A new version of the link protocol | A new gateway would still reach the log through the first upgraded twin. |
| Keep such segments out of the log (chosen) | Hello has version 2, which old gateways refuse, and a new gateway sends nothing while a replica's acknowledgements lack a flag. |

The chosen one does not cover an old twin that the gateway has not heard, such as one that is down. The changelog says so.
