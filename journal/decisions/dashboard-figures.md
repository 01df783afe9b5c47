# Figures that equal their data

Every live value on the page was right, but twelve derived figures were not. Most had one of three causes: the page
summed what only the twin can sum, it searched a limited reply as if it were complete, or it showed a statistic of a
longer range than the one asked for. The runs below use `twinsync demo` with simulated turbines, once each, on a shared
32-core machine.

## The site's backlog

A gateway reports sums, not device names, and its last report stays after its devices have moved. The page dropped a
report 4 s older than the other gateway's, so a late one gave "0 rows, Complete" with 264,004 pending. Within those 4 s
it added both, and showed 400,306 rows for 200,000. The demo's status line always added both.

| Option | Verdict |
| --- | --- |
| Sum each device's `rows_pending` | Not built. It is rationed to 1 kbps: after a storm on 120 turbines, about half of the first 27 still showed 0, and the others about 600. |
| Weight an old report by the share of its devices that have not moved | Not built. It invents a count that nobody reported. |
| Ask the link layer which session holds each device | Not built. A status passes the bindings of a takeover on purpose, so the overlap would remain. |
| Use only reports whose device counts fit into the site | Chosen. Each total is a sum of real reports, with its age and coverage. |

The site's size is the number of devices that were connected around the reports. The registered number fails when half
of a site is offline, because two reports of the other half then fit. A gateway no longer counts a silent connection.

With 60 turbines on 100 kbps, the active gateway was paused for 12 s. The totals stayed at 60 devices and 98 kbps, where
the plain sum is 120 and 196. That run showed another fault: the count fell from 10,550 to 7,555 in a second and rose from
6,508 to 11,052 at the takeover, because the gateway summed the rows that wait for credit and left out those in unsaved
frames. It now sums the unsaved rows.

"49% of peak sent" was measured from a peak that only that page had seen. The card now says since when.

## Announcements

A larger limit only delays the loss of an old widening, so `ListDecisions` gained `in_force`, from the state that a new
subscriber gets. It is polled every 5 s, because each of its decisions carries a turbine's bounds, and the log has every
change in between.

Filtering rows by turbine kept the time and the count of the whole row. A filter at the twin was rejected: the farm's
filter can select by state, which changes several times a second in a storm, and each change would scan the log again.
A decision now has each member's sequence and time, and the page builds its rows from the selected members. Since a row
says whether it is in force, the rows can follow the time alone.

A page opened 40 s into a storm on 120 turbines was compared with `GetStatus` eight times as the storm ended. It had 237,
216, 197, 144, 127, 96, 95 and 17 changes in force, against 228, 206, 174, 134, 99, 96, 52 and 0 degraded lanes: it trails
by its poll interval of 1 s.

## Costs

Each channel was measured until its first widened sample, so `high` channels included the storm and the others did not.
`wind_speed` ranked 6th instead of 32nd. Counting widened samples too was rejected, because they look cheaper than they
are. Requiring all 16 turbines would let one noisy turbine prevent any ranking, so the span maximizes turbines times
length. That takes a second read of each turbine, and keeps the memory at one turbine's samples.

Only decoding had taken a core from admission. With a limit of one, four requests encoded at once.

## The ends of a range

Windows start at multiples of their length, so a day that ended at 16:13:45 included readings until 16:20. Moving the
range to the grid would answer another question. The page fills each end with windows of 10 minutes, 20 s and 1 s, which
takes two more requests per end for a day, and needs no merging of means.

## The counter's chart

- **The hairline** was the band alone, because a window of integers has no mean. Its edges are now lines. That needs no
  knowledge of which channels are counters, and stays right across a reset.
- **The axis** belonged to the lower plot, which had no values. uPlot hid its value axis, and its times moved by that width.
- **The drops** did not appear in the first test, whose counter rose in every window. A screenshot of the demo showed them
  where the counter rests. Only such windows had a line, and uPlot draws a gap by clipping a continuous path, which leaves
  a sliver of the step at the gap's end. Real gaps had the same slivers, at 29 of 29 in a test. Steps now have their own path.

## Acknowledging in a moving list

Freezing the list under the pointer would hide a new critical alarm from an operator who has left the mouse there, and
does nothing for a finger. Refusing clicks on rows that just moved would refuse all of them in a flood. The page does both:
it holds the order for 10 s after the pointer's last movement, with new alarms at the end, and refuses a click within
0.7 s of a row's movement. Neither time was tested with operators.

A command without a reply can still be saved, so its notice says "not confirmed", and its retry keeps the request ID.
