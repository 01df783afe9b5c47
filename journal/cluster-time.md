# Cluster time

## Problem

Ages are differences of cluster time, taken on different replicas. It must not move when one wall clock is wrong by seconds or ten years, and no replica may be behind another, or a value looks fresher than it is.

## Options

| Option | Verdict |
| --- | --- |
| The leader's wall clock | One step moves it for good. |
| The last applied entry's time plus elapsed time | Behind by the commit and apply delay, which is unbounded after a pause. |
| The running median of the wall clocks | One wrong clock still selects which correct clock is the median, so it jumps by their skew. With one node down there is no median. |
| Monotonic clocks synchronized by the maximum in every message, steered by the median (chosen) | A received time is always a lower bound, so the maximum never overshoots. It needs no leader and is shared by all sites. |

Only the last was built. The simulation checks at every read that time is within 5 ms of what any replica handed out, and within 30 ms of true time.

## What the simulation found

Steady state never failed. Every failure came from starting with no synchronized peer, or from what is stored for that case.

| Wrong assumption | Error | Fix |
| --- | --- | --- |
| A message's wall clock is current. Delayed messages made the median look slow, the difference was stored as a lead, and the next full restart added it. | Up to 724 ms ahead, 4 of 300 seeds | Date each reading by the fastest message so far. |
| One wrong clock at a time means one wrong sample. An old sample of a repaired clock and a newly wrong clock formed a majority. | 698 ms ahead or 421 ms behind, 3 of 500 | Store or step only an error that lasts 3 s; start only from a median that stays put for 250 ms. |
| A node runs during those 250 ms, and hears the same peers. After a pause it read a backlog. | Up to 698 ms either way, 5 of 10,000 | Restart the wait after a pause or a change in the number of clocks. |
| A later message corrects an old one. A resumed node adopted the last message of a peer that had since died. | 627 ms behind, 1 of 10,000 | Start only from a round trip of at most 50 ms. |

Those seeds then passed, and so did 15,000 new ones.

## A brief fault of every clock

A step first followed an error that had lasted 3 s. A benchmark that set all three clocks ten years ahead for 5 s, as a faulty time server would, then left every value flagged stale for good. A step now needs 5 minutes of evidence. The price is that a cluster that starts with slow clocks treats source timestamps as future ones for 5 minutes after the clocks are corrected.

## A lasting fault of every clock

Five minutes only delayed the damage. A time server that is wrong for longer still moved cluster time for good.

| Option | Verdict |
| --- | --- |
| An operator command that sets cluster time back | Not built. Devices that use `Write` follow cluster time, so their as-of times are in the future too. P4 forbids moving those back, so their streams would freeze until true time caught up: ten years in the test. Only prevention keeps both P4 and fresh values. |
| Never step | Not built. A new cluster whose time service syncs a minute after boot would keep wrong as-of times until someone noticed. |
| Step only if sources' timestamps are being refused as future | Not built. The site often uses the same time server. |
| Step only within 30 minutes of a start from the wall clocks (chosen) | Shore cannot tell "were wrong, now right" from the reverse, but the first is typical after boot. And the two errors differ: time that is behind is repaired by restarting all nodes, while time that is ahead is not. |

The slew was a second path, which I had missed at first: an hour of wrong clocks moved cluster time 1.44 s
at 400 ppm, with no step, and that takes an hour to undo. It now stops while the median is over 2 s ahead.

## Limits

A majority of clocks that is in the future when all nodes start, or in the 30 minutes after, moves cluster time for good; it returns only by slewing at 400 ppm. The stored lead exists so that a restart then does not make it run slow. The simulation's monotonic clocks do not drift.
