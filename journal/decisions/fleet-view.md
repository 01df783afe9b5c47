# The fleet's first screen

The dashboard showed one site, so a critical alarm at another was invisible. A screen for 300 sites has two problems that
one site has not: it cannot read everything, and some site is always down.

## What it reads

| Option | Result |
| --- | --- |
| `GetOverview`, `GetStatus`, `GetAggregate` and `ListAlarms` over all sites | Not built. The first reads all 3.7 million streams and returns 15,000 devices, and an aggregate has no figure per site. |
| One subscription per site | Not built. A browser has six HTTP/1.1 connections to a node. |
| `GetFleetOverview`: one row per site, from the `high` channels, one power channel and the published alarm view | Chosen |

The price is that "Fresh" says nothing of a stale `normal` or `low` channel unless its lane is shed. Its alarms still turn
undetermined, and the row then does not say "None".

A site's power leaves out stale devices and counts them, where `GetAggregate` includes them and calls the sum stale. In
a fleet that sum would always be stale. The channel is named by the caller and never guessed from a unit: a list's first
channel in kW can be a setpoint or a loss.

## One site must not delay the rest

A read of several sites waited for the slowest, which is 1.5 s for a barrier and more for forwarding. That exceeds the
page's hedging delay and the lifetime of its replies, so one site without a quorum would have made all of them unknown.
`site_timeout` reports such a site as unavailable. The page keeps each site's last answer apart, and gives it up after
4 s, which lets one request miss during an election. [It is now 1.8 s](dashboard-site-state.md).

A row describes its site at the last answer, with the age of the oldest value. Ageing each turbine between replies, as
the Farm view does, needs a request every 150 to 500 ms to avoid false staleness.

## Measurements

`BenchmarkFleetDashboard`: 300 sites of one simulated turbine, 5,100 active alarms, Chromium without a GPU, 32 cores, run
alternately three times each.

| | Frame interval while scrolling, median | Worst |
| --- | --- | --- |
| A scroll renders the page, as it did for one site | 55, 56 and 61 ms | 121 to 151 ms |
| A scroll renders its table, which has `contain: strict`; counts share one `Intl.NumberFormat` | 17 and 17 ms | 60 to 62 ms |

The three changes were not measured apart. The third run of the second row failed: a scroll event reached a table that a
change of view had removed, which is now ignored.

Twenty clients with the Fleet view's two requests a second raised the twins from 2.1 to 5.1 and 5.2 cores in all. Each
request passes a barrier of every site, and nothing is shared between operators. It was not profiled, and not measured
with 15,000 turbines.
