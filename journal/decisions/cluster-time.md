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

## The downtime of all nodes is unknown

Nothing that shore holds measures how long all nodes were down. On real processes, a start after 5 s with two clocks 60 s
behind served a value that was 5.1 s old with an age of 0.14 s, and no new value became live. The stored lead, which was
meant to help there, had its own failure: clocks that were 60 s behind for 8 s before a power loss, and right after it,
left cluster time 60 s ahead for good.

| Option | Verdict |
| --- | --- |
| Trust the wall clocks and the stored lead | The failures above. |
| Take the downtime from a gateway, whose monotonic clock has kept running | Not built. One site's gateway could move the time of all sites, and a gateway that restarted too knows nothing. |
| Call everything stale that is older than the start plus a few seconds | Not built. It is sound only while the gateway's and the device's timeouts stay below that constant, and a device's old mapping would still be ahead of the new cluster time. |
| Give each start from the wall clocks a random *era*, and compare times only within one (chosen) | The era travels with every statement of cluster time: entries, acknowledgements, heartbeats and the header of a live segment. |

At a new era the twin clears all origins and rejects the segments of the old one. My first plan left those segments open as
history-only, but a segment whose era was briefly not the log's would then have frozen its lane without a word; a rejection
repairs itself. The device sends each channel's latest sample again, so a slow channel need not wait for its next one.

The price is one keyframe per lane at each start of all nodes. It does not show at 600 simulated turbines on 4 Mbps
(`simulate --workload replica-faults --duration 60s`, seeds 1 to 3, before and after the change alone):

| | Longest `high` lag | `high` fresh fraction |
| --- | --- | --- |
| Without eras | 5.18, 5.28, 5.28 s | 0.9435, 0.9435, 0.9435 |
| With eras | 5.47, 5.38, 5.38 s | 0.9428, 0.9446, 0.9446 |

Eras make a wrong start safe, but right timestamps are future ones until cluster time catches up. Two rules shorten that:

- A wall clock that is over 2 s behind the stored time is wrong, so the next later clock decides. With two slow clocks,
  new values were live within 0.2 s of the next write. The rule is off if no wall clock agreed with the stored time,
  because two right clocks would then lose to one that is ten years ahead.
- If all clocks are behind the stored time, cluster time is known to be behind, and steps after 3 s instead of 5 minutes.
  New values were live 3.3 s after the repair.

## A step is an era too

One seed of 1,500 new ones (201274) underestimated ages by 59 ms. Two nodes stepped after the clocks' repair while the
third was paused. Then one was killed and one restarted, and the paused node took the step from a message that had waited
100 ms in its socket. Devices had measured the stepped time, so cluster time had gone back by 100 ms within one era.

| Option | Verdict |
| --- | --- |
| Adopt the upper bound of a delayed message | Not built. Cluster time would be ahead by up to the length of the pause, for good. |
| Any jump of a node's time begins an era | Not built. A follower that returns from a long partition would cost a keyframe on every lane. |
| The node that steps begins an era, and a node enters an era only by a recent round trip (chosen) | It is the rule for a start, applied to steps. It also covers a node that steps, tells a gateway and dies before any peer hears of it. |

An audit on separate machines then found the reverse. The permission to step, and its shorter delay, belonged to the node
that had begun the era. After that node restarted, cluster time stayed 4 s behind three right clocks, and every source
timestamp was refused as a future one. Both values travel with the era. The shorter delay also depended on
which node began it: after a restore only one has a stored time. It applies whenever any stored time lifts an era's.

## A witness for a repair

All twins started 5 s behind and were repaired 10 s later. Every source timestamp was a future one for 301 s, because shore alone
cannot tell that repair from a time server's brief fault.

| Option | Verdict |
| --- | --- |
| A delay in proportion to the lead | Not built. A fault of 5 s that lasts 5 s would leave cluster time ahead for 3.5 hours of slewing. |
| Step at once if devices' clocks agree with the wall clocks | Not built. A site that shares shore's time server agrees with its faults too. |
| Step after 3 s if a device reported that same lead within a minute of the start (chosen) | Devices already report their skew as health, so no format changes. A shared fault passes only in that minute, where a fault at the start itself was already accepted. |

One device suffices: its lead must match shore's within 2 s, which independent faults do not. A site whose link is down for the
first minute still waits 5 minutes. A lead that is not followed now logs its warning after 3 s instead of 5 minutes.

## One interval

The node, the gateway and the device each bounded a remote clock in their own way, with three drift bounds. They share
`clock.Interval`, which has two operations: `Intersect` for a round trip, whose bounds both hold, and `CompensateDelay` for
a one-way message, whose upper bound does not. Intersection replaced the gateway's special case for a paused replica. It
also keeps the upper bound at the fastest uplink so far, which is why the device and the twin can share one limit for
future timestamps: no frame arrives much earlier than that bound.

## Limits

A majority of clocks that is in the future when all nodes start, or in the 30 minutes after, moves cluster time for good; it
returns only by slewing at 400 ppm. Two clocks that are behind by less than the downtime are not refuted, and their repair
takes effect after 5 minutes. The simulation's monotonic clocks do not drift.
