# Open questions of the sources

| Item | State |
| --- | --- |
| `interval: 1s` gives `high` a stale limit of 4 s | Documented, and stated in `staleAfter`. By calculation a held value is then up to 1.8 s old before it is sent, so 2 s would make it stale in each period. |
| A late change with a resolution dropped a reading | Not reproduced in 1,000 seeds of 2,000 scans. |
| Passwords (D26), `server_certificate` with `mqtt://`, the source error of a suspended server | Fixed earlier. |
| `meta.quality: 87` is refused, and 27bcaae ignores it | No fix: 87 is also an Uncertain code of OPC DA, and 27bcaae refuses it outside `meta` too. The message names `quality_field: none`. A record or tag with a quality of its own is read. |
| `TestMQTTBurstIsStampedOnArrival` failed once with `-race` | It fails so on a sixth of a core: the burst then takes over 1 s, and the device skips delayed messages without a timestamp, as documented. The test is unchanged. |
| `TestTwinAgreesWithTheServerUnderFaults/modbus` failed once | By the log's times, the server's port closed 0.3 s before the test resumed it, with no output. A stopped process ends only by a signal, whose sender is unknown. The device kept retrying. The test is unchanged. |
| A damaged `source-channels.json` stops a start | Deliberate: ignoring it would forget `source_unit` and `restamp_ms`, which prevent wrong values. The message says to delete it. |
| A Good status with a limit bit or a local override (J9) | No bug: it is the value that the source states. |

163 variants of a wide table, a long table and a JSON document, as spreadsheets and editors save them, gave no silent
misread. A spreadsheet's day number beside a time column is refused with a message that names the field.

## Unconfirmed reports of independent tests

- From reading: after a restart, an MQTT channel takes whichever of two machines comes first, and a reload does not accept a
  logger's new ID.

## A stopped controller with one moving tag

It stays fresh, flagged `held`. A tag that comes to rest and a controller that stops give the device the same
messages: the last change, and then keep-alives and Reads with the same value, status and timestamp. Taking that for a stop
makes every channel of a running controller stale while its one moving tag rests.
Only a declaration tells them apart: `mode: cyclic`, or
`source.heartbeat`.

## A change back to an earlier value after a crash

With `time_resolution`, such a change is told from a repeat by the tag's next change, or by the end of the backlog. If a backlog of several
messages has neither in the same message, it still counts as a repeat. No test has shown that.

## Unread fields on an upgraded device

A device that has run 0.5.0 ignores an integer `id`, `err` or `status`, until its mapping is edited. No rule can both keep its readings and
refuse wrong ones, because the inputs are equal: `{"id": 1}, {"id": 2}` is a message counter in `TestFormerRolesRefuseNoFieldThatOnlyMayHaveARole`
and two machines in the expected failure, and a code that goes from 0 to 7 is a turbine's trip in one and a failed reading in the other.

| Option | Result |
| --- | --- |
| Refuse an `id` that returns to an earlier value | Not built. The second machine's first reading is stored by then, and a counter that wraps stops the device. |
| Refuse a code that was 0 at the upgrade | Not built. A turbine's own error code would blind it at its first trip. |

## A table's id column

It is ignored with a warning, so two machines that only it tells apart share a channel. Taking it for a machine
[refused each export with a row number](../bugs/sources/sources-row-id-column-refuses-file.md). The first two rows of both are
equal, `1` and `2`, so a rule that awaits a repeated `id` has stored the second machine's reading by then.

## Computed channels with a late input

A result that was held, and then disputed, or that had no data because its input timed out, is not computed again. History has
the inputs. An alarm that a held result has raised stands, as with any held value. [The decision](../decisions/computed-channels.md#settled-or-held)
shows why no rule can avoid both that and a stale result.
