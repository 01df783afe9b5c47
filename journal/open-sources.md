# Open questions of the sources

## A held value and a first late change (J11, W2)

No device can keep both P1 and P2 for a server that stamps only changes. Take two runs of one tag that is 0 from the start.
In the first it stays 0. In the second it becomes 1 at 7 s, which the server learns at 10 s; until then it answers each
Read with 0. Up to 10 s, the device receives the same bytes in both runs, so it sends the same samples. P2 needs a sample
from 8 s or later in the first run, and P1 forbids that sample in the second. The argument holds for any finite wait, since
OPC UA bounds no delay behind a server. A mark would have to be on every held value, and would then say nothing but that
all conditions on constants are undetermined.

`timestamps: source` chooses P1, and the default P2 with a later correction. A server that restamps gives both.
`TestFirstLateChangeContradictsNoLiveSample` stays an expected failure.

`TestScansThroughAsyncua` meets this case if asyncua gets only a sixth of a core: a turbine's updates then wait in its input
for over 5 s while it answers Reads.

The proof needs a server that confirms a value which it later contradicts. One that states the time of its last poll
does not, and is [held only up to that](bug-source-opcua-cached-read-confirms-value.md).

## A change that a sampling server never reports (J12)

The same argument applies to the first jitter of a punctual source, if it hides a change of a resting tag: the run equals
one in which the tag kept its value for that scan (`TestRestingTagIsNotHeldOverAFirstUnreportedChange`). Never holding
the 250 ms before a change would only move the limit to a jitter of 250 ms.
[The other cases](bug-source-opcua-value-held-over-missed-scan.md) are fixed.

## A held sample at the time of a later run's reading

A late change [withdraws the held samples of earlier runs](bug-source-opcua-late-change-misses-earlier-run.md), but not
one in whose millisecond the new run has written a reading of a backlog. History then has both
(`TestHeldSampleAtTheTimeOfABacklogReadingIsWithdrawn`). A correction names no scope, so it would replace the reading. The
fix is a scope in the row's tag, which changes the spool, the wire and the stored format.

## A tag that has moved since the first connection

On a server that restamps its other tags, a position that comes to rest sends the same messages as a noisy sensor whose
driver has stopped. Holding it would make the second fresh and wrong for good, so it is stale during its first rest
(`source-opcua-tag-moving-at-connection-stays-stale`). The rest is then saved as `rest_ms`, so that later sessions hold
it (`TestTagThatRestedInAnEarlierSessionIsHeld`). A Read does not separate the two, because a server that is fed by
writes answers both from the last one.

## Others

| Item | State |
| --- | --- |
| `interval: 1s` gives `high` a stale limit of 4 s | Documented, and stated in `staleAfter`. By calculation a held value is then up to 1.8 s old before it is sent, so 2 s would make it stale in each period. |
| A late change with a resolution dropped a reading | Not reproduced in 1,000 seeds of 2,000 scans. |
| Passwords (D26), `server_certificate` with `mqtt://`, the source error of a suspended server | Fixed earlier. |
| A Good status with a limit bit or a local override (J9) | No bug: it is the value that the source states. |

163 variants of a wide table, a long table and a JSON document, as spreadsheets and editors save them, gave no silent
misread. A spreadsheet's day number beside a time column is refused with a message that names the field.
