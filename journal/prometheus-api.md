# The Prometheus query API

A control room has Grafana, whose built-in data source speaks PromQL. The engine is a library. The work is in what a
sample means, because Prometheus assumes a scrape every 15 s and no error bound. All data below is simulated.

## Look-back

The engine repeats a series's last sample for its look-back, 5 minutes by default, which would show a stale value as
current. A short look-back fails the other way, for a channel that is sampled hourly. So the look-back is 48 hours and
never decides anything: each series carries a stale marker at every gap, bad sample and change of unit, and at the time
when its live value turns stale. The storage reads only as far back as a sample can hold.

History alone was wrong at the live edge. It reports a gap after the newest sample's interval, but a `normal` value is
fresh for 10 s, so most instant queries would have been empty. The live value therefore holds until it turns stale. That
also answers a query of the present without decoding anything.

## Long ranges

A day of one channel of 600 turbines is 518 million samples, so it must come from the rollups. Three options:

| Option | Why not, or why |
| --- | --- |
| Separate metrics for windows | Exact, but zooming out in Grafana then fails until the user edits the query. |
| Serve the mean as the value | Hides spikes, and the bound would no longer hold. |
| **Serve the mean with a bound that covers the window's extremes** | `abs(value - reading) <= bound` holds at every zoom, and a spike shows as a wide band. |

`min_over_time` and `max_over_time` get the windows' extremes, through the engine's hint. Other range functions would
compute a wrong number from such points, and are refused. The cost is that a gap of a second blanks its whole window.

`go test ./internal/shore/api/prometheus -run X -bench .`, one run on a loaded machine, with one reading a minute, since
the rollups' size does not depend on the rate:

| A day of 600 devices | Step 10 minutes | Step 2 minutes |
| --- | --- | --- |
| `twinsync_value` | 150 ms | 353 ms |
| `max_over_time` | 128 ms | 492 ms |

## A wrong guess

The first version matched all labels against the live streams before reading history. A selector with `unit="kW"` then
found nothing for a channel that is in MW today. The unit is matched only in the result.
