# How the dashboard reads the twins

Figures are from `twinsync demo` with 600 simulated turbines and headless Chromium 156, all on one
32-core AMD EPYC machine that other jobs also loaded. "Pressure" is `avg60` of `/proc/pressure/cpu`.

## Problem

Twenty pages must show 48,000 streams without raising lag, and must never show a value as fresher or
tighter than it is, even when a reply is late, a replica is paused or the browser's clock is wrong.

## Polling or subscribing

Rejected on paper, not built: a subscription to the whole farm. It delivers 480,000 samples a second to
each page in order to draw 600 tiles, and needs a second implementation of the row format, cursors and
the cluster clock. The page polls summaries instead. Reads are linearizable, so failover is "send the
same request elsewhere", and an age is the reply's age plus the time since the request was sent.

Counts by state cannot be aged: a turbine with a lag of 1.9 s would look fresh until the next reply.
`GetOverview` and `GetAggregate` therefore gained `fresh_for`.

## The cost of polling: false staleness

Time between polls adds to the age on the page. In a storm on a 900 kbps link the worst `high` lag at
the twin is 1.1 to 1.8 s, so tiles crossed the 2 s limit on the page only. Three pages watched the same
38 s, once; the counts include any staleness at the twin.

| Overview interval | Requests | Time with any stale tile | Mean stale tiles |
| --- | --- | --- | --- |
| 500 ms (30d6a16) | 80 | 32% | 5.6 |
| 250 ms | 156 | 9.5% | 2.2 |
| 500 ms, or 150 ms before the first `fresh_for` ends (3ed2a8f) | 125 | 13% | 2.9 |

The early poll was expected to remove the effect, and does not: a frame can arrive in the last 150 ms.
It was kept because it is near the fixed 250 ms in a storm, and stays at 500 ms when lag is low. Hiding
the remainder with a grace period was rejected, since the page would call a value fresh without knowing.

## Load and first paint

`BenchmarkDashboardsInStorm`, 4 Mbps, three alternating pairs per run. The 20 pages share one browser
on the cluster's machine, and each is timed while the earlier ones run. Times are in ms.

| Run | `high` lag p99, no pages | With 20 | First paint, median (worst) | 600 tiles, median (worst) |
| --- | --- | --- | --- | --- |
| Pressure 21-38 | 764, 771, 767 | 778, 771, 804 | 208, 172, 196 (444) | 719, 688, 713 (952) |
| Pressure 45-49 | 838, 779, 779 | 801, 895, 836 | 684, 160, 624 (5,416) | 1,255, 350, 1,027 (8,486) |

In the first run the tiles waited for two ticks of the 200 ms render loop. The second has the change that
renders at each poller's first reply. Only its middle pair shows the gain; the run coincided with a
saturated machine, which is the likely but unconfirmed cause of its slow loads.

With all three replicas paused, everything was stale after 1,741, 1,832, 1,672, 1,715 and 1,626 ms.

## What the screenshots corrected

- **A line across a gap.** `uPlot.join` pads with `undefined` where only the true reading has points,
  and a gap then covers only the neighbours of its `null`. A 15 s outage was drawn as a straight line.
  The fix is the join mode that expands nulls; a test now counts pixels in the gap.
- **One row per decision was unreadable.** In a rain fade the gateway made several decisions a second,
  many for one turbine. Equal decisions within 10 s now share a row: about ten rows for a storm.
- **The band was invisible.** ± 0.02 rpm is under a pixel on a range of 6 rpm, so a second plot shows
  the bound on its own scale.
- **A meter per gateway was noise.** Gateways divide the link between them (884 and 9 kbps), so the card
  shows the sums.

"Partly stale" exists because shedding would otherwise mark all 600 turbines stale while every `high`
value is live.

## Order of announcements

Merging equal decisions within 10 s was wrong: it merged across a different decision, so the newest row said ×2 for
turbines at ×16. Not merging at all is unreadable, as above. The rule is therefore per lane: an announcement joins a group
only if no newer group has its lane. The twin's groups and the page's rows both follow it.

Both had passing tests when a run against a real demo (60 turbines, 80 kbps, storm, rain fade and a link cut) compared each
lane's first row with its newest announcement, every second. 27 of 9,994 comparisons failed, because the API handler
between the two sorted the groups again, by their first time. Without that, none of 9,976 failed.

The page has since moved from decisions to single announcements; see [dashboard-figures.md](dashboard-figures.md).

## Numbers that do not fit

The first fix for cut numbers let text wrap anywhere. A screenshot then showed 1234568127.99 on two lines, which misleads as
much. Columns, cards and axes grow instead, and the test also fails on a line break inside a number.

## Rounding

Rounding the value and the bound separately can exclude the reading: 12.3456 ± 0.02 contains 12.3256, and
12.35 ± 0.02 does not. The page adds the rounding error to the bound, in integers. The price is that a
nominal 0.2 usually reads 0.21, and a bound is shown at most 16% too wide.
