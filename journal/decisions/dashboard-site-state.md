# One state of a site for all views

## Problem

Fleet, Farm and Health each decided what was wrong with a site, so one was green while another was not. Fleet kept an
answer for 4 s, although the manual promises 2 s. No option below was benchmarked; the times follow from the constants.

## Stale within 2 s, although one site hangs

A reply waits for its slowest site, and requests do not overlap. A healthy site's answer therefore gets as old as the
interval plus that wait.

| Option | Oldest answer of a healthy site | Result |
| --- | --- | --- |
| Wait 1 s, ask every second | 2 s | With a lifetime under 2 s, one hung site makes all others flicker. |
| Call a site stale after 1.8 s, and its alarms unknown after 4 s | 2 s | The same flicker, and the bar would contradict the row. |
| A second request with a longer wait, for the slow sites | 1.5 s | Twice the load whenever any site is down, since a request cannot list sites. |
| Wait 0.7 s, and ask earlier after a slow reply (chosen) | 1.7 s at the first slow reply, then 1.45 s | A third more requests while a site hangs |

## Missing twins in Fleet

A replica's status takes the lock of all of its node's logs, which the overview avoids on purpose. A field in the overview
would take it for each site, operator and second. The page instead reads one site's status for each twin every 2 s. That
finds a twin that is down, but not one site's rebuilding replica, which only that site's views name.

## The link or the quorum

The age of the gateways' reports cannot tell them apart. The page has seen the outage, so it subtracts that, and up to
10 s for reconnecting. With two of three twins paused for 30 s, the reports returned 1 to 2 s after the twins.
