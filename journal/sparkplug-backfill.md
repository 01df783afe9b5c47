# Backfill for Sparkplug hosts

## Problem

A subscription carries live samples only. After a link cut, twinsync's history was complete, while the historian behind
`twinsync sparkplug` kept the gap for good. The same held for decimation and for the time in which the host was offline.

## Options

None of the rejected options was built, so they have no measurements.

| Option | Why not, or why |
| --- | --- |
| Send backfill through `Subscribe` | It adds work to the apply path and to every subscriber, and does not cover an offline host. |
| Republish all of history behind a cursor | Every live sample would be sent twice. |
| Wait for `rows_pending` to reach 0 | The figure is accurate to 1,000 rows, so 0 proves nothing. It only saves futile queries. |
| Record each metric's missed ranges, and read those from history | Chosen. It needs no server change, and 16 bytes per range. |

## When is a range complete?

A `pending` gap always waits. A `no_data` gap is ambiguous: the channel was not sampled, or backfill has not arrived. It
is final after the device has been born without a backlog for 10 minutes.

History alone is not enough, because it shows no gap shorter than 2 to 5 s, or than a slow channel's interval. A query
just before the last backfill frame would close the range without its last samples. So every distance
between samples in the range, and that to its end, is also compared with the measured sample interval. `TestOutageIsBackfilledOnceAndInOrder`
withholds the last three samples.

A window of 60 s is published whole or not at all, which keeps the order without a cursor per gap. The cost is that one
silent channel delays its device's backfill.

## Live data

History is read outside the publisher's mutex. A batch of 500 samples holds it, and is followed by a pause of at least
nine times the batch's duration, so a slow broker slows backfill first. A slow host behind a fast broker is invisible at
QoS 0, which is why there is also a fixed rate.

## On a running cluster

A demo replayed a simulated trace as 12 devices, with a 10 s link cut and then 22 s at 16 kbps, through
`twinsync sparkplug` and Mosquitto. Of 595,200 samples in history, the host lacked none. It got 151,106 as historical,
none twice and none out of order.

Two earlier runs had counted 1,644 and 368 as missing. Their comparison was by equality, but backfill tightens samples
that were live at a widened bound, and those are not sent again: the last run had 791 such samples, all within the
bound that the host held. The check for short holes inside a range was added in the same step, so the two causes were
not measured apart.
