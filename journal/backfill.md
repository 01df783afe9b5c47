# Backfill at full size

## Problem

An hour's outage had run only with 30 turbines, and only in virtual time, where CPU is free. The targets:
`high` fresh within 3 s, backfill within 15 minutes (1.9 million readings a second), and `high` p99 up by at most 100 ms.

## Virtual time

The simulation kept every reading and two copies of every spool: by estimate over 45 GB. It now regenerates
readings for the check of history, keeps one copy of a spool, and steps devices in parallel. The hour took
23 GB and 71 CPU minutes. At cc0e0ee, seed 11: fresh in 1.1 s, backfill in 234 s, p99 from 420 to 430 ms,
and all 2.2 billion readings in history at nominal bounds. After the changes below, 6 minutes of outage with
seed 12 gave 1.2 s, 34 s, and 430 to 440 ms.

## Real processes

All nodes and the checker shared 5 cores, with data in memory. 600 turbines, 3 subscribers, 300 reads a second,
an outage of 90 to 100 s. One run each, so small differences are noise. The p99 before the outage was 460 to 470 ms.

| Variant | p99 during backfill, ms | Million readings a second |
| --- | --- | --- |
| At first | over 1,600 (maximum 2,480) | 2.5 |
| Grants spread over the site | 1,080 | 1.7 |
| That, with 5 threads per device host, as a diagnosis | 530 | 1.7 |
| Spread, and one encoder per host thread (chosen) | 590 | 1.9 |
| That, backing off at 35 ms of apply delay instead of 60 | 550 | 1.3 |

I had expected shore to be the limit, but its apply delay stayed near or under 150 ms. Grants went to devices in the
order of their connections, so one process of 100 devices encoded the whole site's backfill on its one thread,
ahead of its live rows. The 35 ms variant meets the lag target and misses the rate, so the limit stays.

With an outage of 6 minutes the chosen variant backfilled in 71 s, which is 12 minutes for an hour, and p99 rose
from 450 to 650 ms. That misses the lag target. The cores are probably the limit, but separate machines were not
measured. Before the changes, and with 20 subscribers, the 5 cores were saturated and lag reached 12 s.

## With the full reader load

20 subscribers and 2,000 reads a second, one run each. History was complete in all three.

| Machine | Outage | Backfill | p99 before and during, ms |
| --- | --- | --- | --- |
| 8 cores, beside other work | 6 minutes | 69 s | 470, 6,259 |
| 32 cores | 3 minutes | 21 s | 450, 1,040 |
| 32 cores, 5 devices per process instead of 100 | 3 minutes | 21 s | 450, 760 |

So the cores are not the whole limit, as guessed above. Sharing a thread among 100 devices explains 280 ms, and the other 310 are not isolated.
With spare cores backfill runs at twice the rate that the target needs. Untried: a cap on that rate, and a limiter that also sees delay at devices and subscribers.
