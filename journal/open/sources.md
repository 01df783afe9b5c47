# Open questions of the sources

| Item | State |
| --- | --- |
| `interval: 1s` gives `high` a stale limit of 4 s | Documented, and stated in `staleAfter`. By calculation a held value is then up to 1.8 s old before it is sent, so 2 s would make it stale in each period. |
| A late change with a resolution dropped a reading | Not reproduced in 1,000 seeds of 2,000 scans. |
| Passwords (D26), `server_certificate` with `mqtt://`, the source error of a suspended server | Fixed earlier. |
| `meta.quality: 87` is refused, and 27bcaae ignores it | No fix: 87 is also an Uncertain code of OPC DA, and 27bcaae refuses it outside `meta` too. The message names `quality_field: none`. A record or tag with a quality of its own is read. |
| `TestMQTTBurstIsStampedOnArrival` failed once with `-race` | It fails so on a sixth of a core: the burst then takes over 1 s, and the device skips delayed messages without a timestamp, as documented. The test is unchanged. |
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

With `time_resolution`, a tag's first new change after a crash can match an equal stored sample, if the server does not repeat
the changes between them. It is then lost without a gap. An independent test saw that for 2 of 120 tags, in one run. A fix has
to compare a channel's whole backlog with the end of its stored sequence, instead of one change at a time.

## Computed channels with a late input

A result that was held, and then disputed, or that had no data because its input timed out, is not computed again. History has
the inputs. An alarm that a held result has raised stands, as with any held value. [The decision](../decisions/computed-channels.md#settled-or-held)
shows why no rule can avoid both that and a stale result.
