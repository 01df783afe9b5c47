# Notifying of every raise

All data is simulated. The server is Debian's Alertmanager 0.25, and the machine had a load average of 28 to 60 on 32
cores from other work.

## Problem

The first notifier was tested for one raise and one resolve. Four properties of Alertmanager, which its source confirms,
broke the rest:

| Alertmanager | Effect |
| --- | --- |
| Notifies only of label sets that are new to a group | A second excursion of an unacknowledged alarm waited for `repeat_interval`, 4 hours. |
| Keeps the later of two ends, unless the new one is already past on its own clock | With the twin 20 ms ahead, the resolve was ignored, and the next raise looked like no change. |
| Resolves an alert at its end | Four minutes without a leader announced every alarm as resolved. |
| Starts an alert without a start at its end | Undetermined alerts started four minutes in the future. |

Go's client also turns a redirected POST into a GET, which Alertmanager answers with status 200.

## A new alert for each raise

| Option | Verdict |
| --- | --- |
| Resolve the alert, and post it again | Dropped on paper. Both posts fall within one `group_interval`, so the group sees no change. |
| A label with the raise's sequence, resolving the earlier alert at once | Dropped on paper. With `group_by: ['...']`, an alarm that is raised every 25 s ends each alert within the default `group_wait`, and never notifies. |
| Keep every raise's alert until the acknowledgement | Dropped on paper: up to 180 alerts an hour for one alarm. |
| **The label, and the earlier alert stays for 10 minutes** | Built. That is twice the default `group_interval`. |

The label is the sequence of the last event that demanded an acknowledgement, and not always of a raise. The end of
shelving and the end of chatter would otherwise reuse labels that the group has seen.

## No quorum is no news

Followers could repeat the alerts that they last knew. A replica that is only cut off would then revive, and page for,
alerts that the leader has resolved. Instead an alert lasts 7 days, and only a leader resolves it, after a read barrier.

A long life needs a sure end, so a new leader lists the site's alerts and resolves those that its state lacks. It lists
first and takes the barrier second, so that a paused former leader cannot resolve what it has not heard of. That also
covers a restore, and followers now keep no state. The costs are that a proxy must pass GET, and that the alerts of a
removed site stay for a week.

## Whose clock

Setting the end back by a constant only moves the limit, and newer Alertmanagers ignore an end that precedes the start.
The `Date` header of each response bounds the server's clock to about a second, so every time is now derived from it.
If the lower bound has not yet passed the start, the end equals the start, which replaces the alert without a merge.
An empty post each minute keeps that estimate fresh, and finds a wrong URL before the first alarm does.

## Order and cost

The old loop listed and converted every alarm after any event, on every replica, and posted in map order with one
request at a time. The new one compares the [published views](alarm-journal.md#reads-without-the-lock) by pointer.
Repetitions get one request at a time, changes four, and critical raises eight more.

Three twins, a gateway and 10 devices at 10 Hz ran with 48,000 active alarms, behind a proxy that added 1 s to each
request. Old and new alternated three times. Each run wrote three critical readings: 2 s after the 48,000 raises, at
80 s or later, and at 142 s. The time runs from the write until Alertmanager has accepted the alert.

| | Old | New |
| --- | --- | --- |
| Critical alarm during the flood (s) | 51.6, 100.1, 51.2 | 1.14, 1.10, 1.18 |
| The second (s) | 29.0, 7.1, 27.3 | 1.17, 1.12, 1.11 |
| The third, with one stream chattering (s) | 26.9, 26.3, 25.5 | 1.08, 1.12, 1.21 |
| Cores of the busiest twin, without chatter | 0.22, 0.21, 0.20 | 0.16, 0.17, 0.19 |
| The same, with one stream chattering | 0.82, 0.85, 0.92 | 0.16, 0.18, 0.22 |

The last row has two causes that were not measured apart: the comparison by pointer, and the
[summary of chatter](alarm-journal.md#chatter). The old leader's CPU did not rise, because it was waiting for its posts.
`BenchmarkCriticalRaise` times the notifier alone: 1.09 s, of which 1 s is the proxy's.

## Rules that cannot fire

`apply` knows every channel list, so it refuses them. The API only warns, because a rule may precede its devices. The
parser still accepts `a < 100 kW and b > 5`: a channel can have such a name, and stored rules must compile. The API
refuses it unless a stream has that name.

The input reader's unit aliases also equate `RPM` with `rpm`, and drop spaces, which makes `m s` and `ms` one unit. That
suits matching a file's header. Conditions equate only the typographic spellings, such as `°C` and `degC`.

## What remains

An unacknowledged alarm is still removed, and its alert resolved, if its rule or device is removed or its channel changes
to a unit that the rule cannot compare. If that happens within `group_wait` of the raise, only the journal has it.
