# A held OPC UA value was live outside its bound

A review of the journal and the documents found that a late change corrected only history. Clients had seen the held
value, good and fresh. The tests compared only history with the server's log. Compared live, a simulated turbine with one
moving tag, whose source was once 2 s late, had 360 wrong samples in 15 s through node-opcua and 298 through asyncua.
Through node-opcua, 169 stayed wrong in history.

## Cause

A keep-alive was the only evidence. It says that the server has noticed no change, and nothing about the source behind it.
Only a source with three changes in every scan was suspected when it fell silent.

## Fix

A held sample now needs all of these.

| Evidence | Excludes |
| --- | --- |
| The server has published for the margin since, not counting its own delays. | A change in the server's queue |
| A later Read with a `MaxAge` of 0 has returned the same value, or the tag's next change has come. | A subscription that lags behind the server's value or its data source |
| Some tag has a later timestamp, if the source has had one at least every 1.25 s. The wait ends after 5 s, but never on a source that restamps most tags. | A source that is late or has stopped as a whole |
| The tag's own recent lateness, up to 5 s, has passed. Each punctual change halves that. | A tag that is late again. It no longer shares the limit of 700 ms for which a scan waits. |

The same runs have no wrong sample, live or in history. Nor had about 2,000 reads of a whole site's API through each
server, while a simulated source was 0.6 to 4.5 s late, and the server and the device were each paused for 3 s.

## What remains

A server can answer a Read with the old value, and later report a change with an earlier timestamp. If that is the first
delay of one tag alone, or of a source that has been quiet, or if it exceeds 5 s, the held value was live, and is
corrected afterwards. Until that change, such a run equals one with a true constant in every message. No rule can
therefore keep the constant fresh within 2 s and withhold the other value.

- Waiting 5 s for every held sample makes all constant `high` streams stale for good.
- Marking every held value as unconfirmed leaves every alarm and condition on a constant undetermined, and needs a fifth
  quality in each format.
- Dating a late change at its arrival contradicts nothing, but gives history a time that the source did not report.

None of these was built.

## Tests

`TestNoValueIsHeldWhileAnActiveSourceIsLate`, `TestLateTagWaitsForItsOwnLatenessUntilItIsPunctual` and
`TestValueIsHeldOnlyUpToItsLastRead` run in virtual time. `TestOPCUAValueThatAReadContradictsIsNotHeld` and the
`TestScansThrough` tests use real servers, and the latter now compare live samples with the log too.

## Cost

The server gets a Read of the held tags five times a second, in place of up to twelve of its state. When the last moving
tag of a source comes to rest, its held `high` streams are stale for about 3 s.

These are single runs of 15 s on a shared machine, at 27bcaae and with the fix, for a source that stamps only changes.
Payload is a multiple of the same readings as rows.

| Server | Timestamps | Idle | At `max_bound` | Median delay, ms |
| --- | --- | --- | --- | --- |
| asyncua | Per scan | 1.00, 1.00 | 1.00, 1.00 | 226, 239 |
| asyncua | Per tag, resolution of 50 ms | 1.00, 1.02 | 1.00, 1.04 | 190, 218 |
| node-opcua | Per scan | 1.04, 1.00 | 1.07, 1.00 | 325, 330 |
| node-opcua | Per tag, resolution of 50 ms | 1.02, 1.12 | 1.04, 1.48 | 313, 331 |

Four more runs of the last row with the fix gave 1.00 to 1.06 idle, and 1.00 to 1.22 at `max_bound`.

With the later fixes of the sources, three runs of each version gave these ranges, at 27bcaae and then now. The versions
ran side by side on 32 cores with a load of 80 to 380, which makes servers stall and both versions leave out held samples.

| Simulated source | Payload | Median delay, ms |
| --- | --- | --- |
| A whole site, timestamps per scan | 472 to 478, 474 to 482 bit/s | Not measured |
| A whole site, timestamps per tag | 1,150 to 1,157, 1,156 to 1,163 bit/s | Not measured |
| Only changes, per scan, asyncua | 1.59 to 1.93, 1.75 to 1.84 times rows at `max_bound` | 240 to 244, 290 to 640 |
| Only changes, per scan, node-opcua | 1.40 to 1.56, 1.29 to 1.83 times rows at `max_bound` | 328 to 337, 322 to 532 |

No sample of the whole site's history differed from the server's log.
