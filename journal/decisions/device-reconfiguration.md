# A new channel list without a restart

## Problem

A reload or an automatic change of type closed the device and opened it again. The rows after it waited until shore had
acknowledged the frames before it, which made `high` values stale for about a second.
[Not waiting](../bugs/sources/source-type-change-waits-for-backlog.md) hid excursions from alarms.

## Decision

`Device.Reconfigure` keeps the spool, the session and the source open. The spool starts a file with the new list. A lane
with the same channels keeps its segment. The others end theirs, and buffer samples until shore has the list.

| Option | Verdict |
| --- | --- |
| A new run for each list | A segment belongs to one run, so every lane would restart, and alarms would treat each reload as a restart. |
| **Several lists in one run, each with its first index** | Chosen. Row positions stay ordered by index alone. |

The restart path of sources and its read-ahead buffer are deleted.

## What failed

The tests are `TestReconfigurationUnderRandomFaults` and `TestAlarmsAcrossReconfigurationUnderRandomFaults`, on simulated data.

- The alarm engine assumed one list per start, and about 15% of the seeds failed. It now knows where a list starts.
- Shore did not know a list that began and ended during an outage. A run now states all its lists, and backfill sends them in order.
- Carrying a channel's latest sample into another lane failed, because the lanes are not ordered among themselves. Such a channel is
  live from its next sample.
- Uploading every new list unasked wastes the link if shore already has it. The device does so only if just kinds or intervals differ.

## Result

In the reproduction of the delayed arrival times, on loopback, the worst delay across a change of type is 92 ms.
