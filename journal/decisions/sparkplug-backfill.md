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

## Stated skips replace the guesses

The measured interval and the wait of 10 minutes both stood in for facts that the protocol did not state. A source that pauses, or
reports by exception, opened a range at each long step and held up its device's backfill for 10 minutes. Rows now state an interruption,
a resumption is announced, and history shows every skipped range as `pending` until backfill has reached its end. So a range opens only
on such a statement, and is complete once it has no `pending` gap.

## 600 devices

`BenchmarkOutage` plays the `outage` workload, whose four link cuts leave 20 million samples to backfill, through Mosquitto. It compares
what a historian holds of every tenth device with the true readings. The first run, on a machine with a load of 45, had not finished
after 12 minutes, where the rate of 100,000 a second promises under 4. The pause after a batch counted the wait for the live data's mutex
ninefold, and each query's time came on top of the rate. Neither does now.

On a quiet VM of 8 cores, 19.3 million historical samples then arrived once and in order, the last 5.4 minutes after the last cut. The
historian still lacked 286 of 5,524,800 readings. If the live sample after a short cut equalled the one before it, it was not published,
so the last historical value held on. The sample that ends a range is therefore always sent. With 120 devices, none of 1,104,960
readings was then missing. With 600, two runs on a shared machine lacked none. The second checked 5,524,800 readings and received 19.5 million
historical samples once and in order. At low priority under a load of about 60, the last came 10.7 minutes after the start.

## A publish is no delivery

A sample counted as delivered once it was written to the broker at QoS 0. A host that froze with a keep-alive of 10 s therefore had a hole
of 14 s that was never filled: the broker published its will only then.

| Option | Verdict |
| --- | --- |
| QoS 1 | The specification requires QoS 0 for data, and an acknowledgement is the broker's, not the host's. |
| Take the start of the outage from the will | Its timestamp is that of the host's connection. The keep-alive is known only to the broker. |
| Move each metric's last delivered time back | Not built. Historical samples that were published in that time would stay lost. |
| Keep checkpoints of each metric's coverage, and return to one older than the detection time (chosen) | It covers live and historical messages, a lost broker and a gap in `seq` alike, for 160 bytes per metric. |

The price is repetition: 100 to 125 s of samples after each such event at the default keep-alive, which is about 10 minutes of backfill for a
full site at the default rate (computed, not measured).
