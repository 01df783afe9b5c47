# A column `id` is decided by its values

## The problem

`id` is a row number in a database's export and the machine in a logger's table. Each fixed reading of the name had been a reported bug.

## Options

| Option | Result |
| --- | --- |
| Always a machine | Built earlier. It refused every export with row numbers. |
| Always ignored | Built earlier. It mixed machines. |
| Two ids with one timestamp are machines | Not alone: 10 rows a second with whole seconds have that too. It counts only while all rows have one time. |
| Consecutive numbers are row numbers | Machines are numbered 1, 2, 3 too, and filtered exports have gaps. |
| Dispute the stored rows afterwards | Only held samples can be disputed. It would change the stored format, for the first rows of a live input alone. |
| **An id that recurs at another time, with a look-ahead** | Chosen. A file stores no row of the second machine. |

The evidence is per channel, because a long table's `id` can number its tags or its scans. A fraction, a negative number or a column `Iq` shows a
converter's current.

A later header restarts the count, since exports are concatenated. An MQTT message does not: rows that are numbered per message equal one row per
machine, and its dead letters lose nothing.

## Upgraded devices

A refusal there would stop readings that are right, so a recurring id is not enough: two ids must share two times. Only a counter that wraps once per
timestamp does that too. Its records are skipped, and the input goes on.
