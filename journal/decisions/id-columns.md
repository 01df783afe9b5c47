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

A later header or message restarts the count, since exports are concatenated and batches numbered from 1. At first a message did not, which
[refused such batches](../bugs/sources/fixes-row-numbers-per-message-are-refused.md). Ids that are no numbers, or share one time, still recur.

## Upgraded devices

A refusal there would stop readings that are right, so a recurring id is not enough: two consecutive times must begin with the same two ids. Only a counter that wraps
exactly with each timestamp does that too. Its records are skipped, and the input goes on. Any two shared times were too weak: a counter of 256 at 2 Hz has them.
