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

I concluded that the cores were not the whole limit, and that 310 ms were not isolated. The next sections correct that.

## Where the delay is

A scratch build logged each stage: how late a device host wrote, the gateway's wait, a twin's queue and `Apply`, and the
subscribers' lag. It filled the spools before the start, so a long backfill needed no outage. With the full reader load:

| Cores | Variant | p99, ms | Million readings a second |
| --- | --- | --- | --- |
| 12 | Before | 480 | 7 |
| 8 | Before | 510, 580 | |
| 8 | Capped at 5.5 times the live readings (80d1227) | 490, 470 | |
| 6 | No backfill | 470 | |
| 6 | Before | 570, 650 | |
| 6 | Capped | 650, 530, 510 | 2.3 to 2.6 |
| 6 | Capped, backing off at 30 ms instead of 60 | 500, 500 | 2.0 |
| 5 | Capped | 820, 800 | 1.9 |
| 5 | Capped, and down to 1% of the link at 150 ms of delay | 790, 1,120 | 1.9 |
| 5 | Capped, backing off at 30 ms | 510, 500 | 1.4 |
| 4 | No backfill; any variant | 540; about 11,000 | 1.0 to 1.3 |

I chose the cap with 35 ms (e92bfd6), because 30 left almost no margin on the rate. The runs below have 35.
The cap counts samples, because CPU time follows them and a byte holds from a few to dozens. It costs a host with spare cores
half its speed or more, hence `backfill_speed`. On 4 cores the twins stay within 300 ms, but the process of the 20 subscribers is
starved and falls behind. No gateway can see that, and a slow subscriber must not slow anything else, so it stays.

Alternating runs of `long-outage --duration 240s --seed 13`, on a contended host, showed less. The rise of p99, in ms:

| Cores | Before | Chosen |
| --- | --- | --- |
| 16 | 40, 10, 0 | 40, 260, 0 |
| 8 | 80, 70, 10 | 30, 40, -10 |
| 6 | 530, 80, 70 | 150, 210, 50 |

## The checker stalled its own subscribers

A real hour's outage then gave a p99 of 34 s, with every stale moment in the first 43 s, while no point read took over 153 ms.
The checker had kept the hour's readings, 35 GB. When the link returned it visited all 1.7 billion under the lock that its
subscribers need. That stall grows with the outage, which fits the 1,040 and 6,259 ms above, and explains why filled spools
never showed it. I had blamed the product for a fault of the measurement. 29fc3e0 searches from the newest row and frees a
long outage's readings. Afterwards the rise on 8 cores of a quiet host was 0, 10 and 0 ms, with seeds 11 to 13.
The uncapped variant was not run again with that checker.
An outage of 23 minutes on a busy machine gave 460 to 560 ms, a maximum of 991 ms, and backfill in 288 s.
