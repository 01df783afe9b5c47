# Open questions of the sources

| Item | State |
| --- | --- |
| `interval: 1s` gives `high` a stale limit of 4 s | Documented, and stated in `staleAfter`. By calculation a held value is then up to 1.8 s old before it is sent, so 2 s would make it stale in each period. |
| A late change with a resolution dropped a reading | Not reproduced in 1,000 seeds of 2,000 scans. |
| Passwords (D26), `server_certificate` with `mqtt://`, the source error of a suspended server | Fixed earlier. |
| `meta.quality: 87` is refused, and 27bcaae ignores it | No fix: 87 is also an Uncertain code of OPC DA, and 27bcaae refuses it outside `meta` too. The message names `quality_field: none`. A record or tag with a quality of its own is read. |
| `TestMQTTBurstIsStampedOnArrival` failed once with `-race` | It fails so on a sixth of a core: the burst then takes over 1 s, and the device skips delayed messages without a timestamp, as documented. The test is unchanged. |
| `TestTwinAgreesWithTheServerUnderFaults/modbus` failed once | By the log's times, the server's port closed 0.3 s before the test resumed it, with no output. A stopped process ends only by a signal, whose sender is unknown. The device kept retrying. Nothing in the test sends one, and 60 further runs on a busy machine passed. The test is unchanged. |
| A damaged `source-channels.json` stops a start | Deliberate: ignoring it would forget `source_unit` and `restamp_ms`, which prevent wrong values. The message says to delete it. |
| A Good status with a limit bit or a local override (J9) | No bug: it is the value that the source states. |

163 variants of a wide table, a long table and a JSON document, as spreadsheets and editors save them, gave no silent
misread. A spreadsheet's day number beside a time column is refused with a message that names the field.

`CreateSession`'s endpoints are not compared with the discovered ones. Someone on the path could only choose among three policies that are not deprecated,
because the device never lowers the mode, and refuses a password without encryption.

## Drops that are not counted

MQTT does not tell a client what the broker drops beyond its queue limit. Packet identifiers need not be consecutive, and Mosquitto's counter under `$SYS` is for
all clients. A polled OPC UA node's short change, and one that a server samples away, send nothing either. History has a gap wherever an interval shows one.

## A stopped controller with one moving tag

It stays fresh, flagged `held`. A tag that comes to rest and a controller that stops give the device the same messages for any length of time:
the last change, and then keep-alives and Reads with the same value, status and timestamp. Each answer is therefore given in both cases.

| Answer | With a stopped controller | With a tag at rest |
| --- | --- | --- |
| Fresh and `held`, as now | True of the server's report. A watch with `require_measured` is undetermined. | Right |
| Stale, or a quality that is not good, for all channels | Right | No alarm of the turbine can fire until the tag moves. That was [a reported bug](../bugs/sources/source-opcua-all-values-stale-after-each-movement.md). |
| The same for that tag alone | The other channels stay fresh. | That tag has no alarm and no statistics for as long as it rests. |
| Either, after a longer rest | Fresh for that long | The same after that time, since a rest has no limit |

`held` is already the answer between good and refused: it says that only the server vouches for the value. Only a declaration tells the cases
apart: `mode: cyclic`, or `source.heartbeat`.

## A change back to an earlier value after a crash

With `time_resolution`, such a change is told from a repeat by the tag's next change, or by the end of the backlog. If a backlog of several
messages has neither in the same message, it still counts as a repeat. No test has shown that.

## Unread fields on an upgraded device

A device that has run 0.5.0 ignores an integer `id`, `err` or `status`, until its mapping is edited. No rule can both keep its readings and
refuse wrong ones, because the inputs are equal: `{"id": 1}, {"id": 2}` is a message counter in `TestFormerRolesRefuseNoFieldThatOnlyMayHaveARole`
and two machines in the expected failure, and a code that goes from 0 to 7 is a turbine's trip in one and a failed reading in the other.

| Option | Result |
| --- | --- |
| Apply a new device's rules | No wrong reading, but a device that follows the manual of 0.5.0 [stops at the upgrade](../bugs/sources/device-upgrade-refuses-message-counter.md). Editing the mapping selects this. |
| Skip an `id` that shares two times with another | [Built](../decisions/id-columns.md). It leaves machines whose timestamps differ. |
| Refuse any `id` that returns to an earlier value | A counter that wraps, or a publisher's restart, would stop the device. |
| Refuse a code that was 0 at the upgrade | Not built. A turbine's own error code would blind it at its first trip. |
| Store such a reading with a quality that is not good | Not built. Alarms, watches and statistics leave it out as they do a refused one, and dead letters already keep a refused number. |

## A table's id column

[A look-ahead](../decisions/id-columns.md) finds machines by an id that recurs, or by a single time. Two inputs remain, which equal an export or a
live feed with row numbers: numbered machines that have one row per table, at different times, and the first rows of a live input's other machines, which are stored before an id recurs.
Refusing them [refused each export with a row number](../bugs/sources/sources-row-id-column-refuses-file.md). The error at the
first repeat names both ids.

## Computed channels with a late input

A result that was held, and then disputed, or that had no data because its input timed out, is not computed again. History has
the inputs. An alarm that a held result has raised stands, as with any held value. [The decision](../decisions/computed-channels.md#settled-or-held)
shows why no rule can avoid both that and a stale result.

An input that comes to rest after a sample in every scan looks like one that has stalled, so a `high` result waits for it. Ending that wait after half of the result's stale limit was
tried. The result stayed fresh, but two tests then lost an excursion that only the late input shows, so its alarm would be missed for good. A stale result is the smaller harm.

## A change that no broker has kept

A slow input can change while the device is stopped, with QoS 0 or `time_format: arrival`. Its publisher can also drop the message during an outage, or the broker beyond its queue limit.
The device then receives exactly what it does if the input rests, so it gives both the same results.

| Answer | If it has changed | If it rests |
| --- | --- | --- |
| Held until its interval has passed, as now | The former value, as the input itself shows | Right |
| `no_data` after each start and reconnection | Right | A rule misses its alarm beside fresh inputs. That was [a reported bug](../bugs/rows/clients-restart-forgets-unretained-slow-input.md). |

A running device that loses a connection without a queue [gives `no_data`](../bugs/sources/sources-outage-hides-slow-input-change.md).

## The round trip of a check

A value is good only after a Read of its unit, and a round waits whole for that. `high` is then stale in some replies where 0.5.0, which passed values of a wrong unit, has none.

| Replies of 150 with a stale `high` tag, on a busy machine | 700 ms away | 150 ms away, with 600 idle tags on 1 Mbps |
| --- | --- | --- |
| 0.5.0 | 0, at ages of up to 1.93 s | 0 |
| As now | 6 and 8 | 1 and 6, of a held tag |
| No check beside the Publish requests | 45 to 80 | The same code |
| That check 15 ms after each request instead of 60 ms | 1 | Not applicable |

The last was not kept: a jitter above 15 ms would void the check, which costs the whole round trip of the row before. Releasing confirmed values ahead of their round was not built.
It is the path of a slow check, which splits scans and ends the held samples of each tag that waits.

## A slow clock's queue after a crash

A simulated controller's clock was 12 s behind, with `timestamps: server`, and the device was down three times for 10 s. Each cell is one run of a counter at 10 Hz.

| Stop | Before [the fix](../bugs/sources/restart-misdates-queued-changes.md) | With it |
| --- | --- | --- |
| Clean | 301 readings 12 s early | None over 0.11 s off |
| Crash | 329 readings up to 12 s early, 108 of them without `timeEstimated` | 306 readings up to 10.9 s late, all with `timeEstimated` |

By reading, the server first repeats the unacknowledged changes in a complete response with a present time of publication. Its newest change is dated then, and
no later one can precede it. Nothing in that response says that a queue follows. A fix would have to store the source clock's offset across processes, or hold back
the first responses after a crash. Neither was built, and no test covers the late dating.

## A result between two polls

A result counts each input with its newest sample, and is good once a later one has come. A polled OPC UA tag can change between the two. Against a simulated server 60 ms away,
85 of 239 results then differed from those of the server's own values. Most are held, but in another run 15 of 240 were not. The inputs' samples are right. A slower input that rests gives the same samples, so
the result could only be held beside every input without a sample of its own time. That would leave `require_measured` undetermined for all inputs of different rates, and was not built.
