# The scan assembler

Superseded by [held values are flagged](held-and-disputed.md), for the rules of holding and correction.

## The problem

Every headline figure came from whole rows, and real turbines arrive through OPC UA or MQTT, tag by tag. The same simulated
readings cost 3.4 to 3.7 times as much through node-opcua as through CSV, and 6 times with a timestamp per tag. The source
confirmed unchanged values at each publish, at times unrelated to any scan, and the device flushed `high` for every distinct
timestamp. Worse, some confirmations were wrong against the server's own log, and a clock offset of a few milliseconds moved up to
a third of the samples off their timestamps.

All figures here are for simulated turbines of 24 tags at 10 Hz on real servers, on a 32-core machine with a load of 30 to 70.

## Results

`go test -tags interop ./internal/edge/source -run Scans -v -scan-count 1800`, at 00972d6 with the same test, and now. Payload is a
multiple of the same readings as rows. *Delay* is the median time by which a scan reaches the device later than a row would.

| Server | Timestamps | Idle | At `max_bound` | Delay, ms | Wrong samples of about 42,000 |
| --- | --- | --- | --- | --- | --- |
| node-opcua | Per scan | 3.46, 1.00 | 20.2, 1.00 | 147, 30 | 4, 0 |
| asyncua | Per scan | 2.66, 1.00 | 12.0, 1.00 | 178, 20 | 0, 0 |
| Mosquitto | Per scan | 2.73, 1.00 | 1.00, 1.00 | 6, 6 | 0, 0 |
| node-opcua | Per tag, exact | 6.38, 2.43 | 40.1, 17.7 | 125, 32 | 6, 0 |
| Mosquitto | Per tag, exact | 5.06, 2.43 | 17.7, 17.7 | 6, 6 | 0, 0 |
| All three | Per tag, resolution of 50 ms | 1.00 | 1.00 | 6 to 30 | 0 |
| node-opcua | Mixed rates | 4.52, 1.02 | 25.4, 0.98 | 142, 31 | 3, 0 |
| node-opcua | A scan 350 ms late every 10 s | 3.35, 0.99 | 18.7, 1.13 | 138, 30 | 295, 0 |
| node-opcua | Changes only | 3.60, 1.02 | 20.8, 1.21 | 155, 325 | 5, 0 |
| asyncua | Changes only | 2.75, 1.01 | 20.2, 1.10 | 123, 237 | 0, 0 |
| node-opcua | Changes only, per tag, resolution | 6.06, 1.02 | 37.4, 1.21 | 87, 308 | 3, 0 |
| node-opcua | Changes only, late as above | 3.66, 1.06 | 21.6, 1.65 | 162, 518 | 484, 0 |
| node-opcua | Changes only, stopped for up to 1.5 s every 4 s | 3.88, 1.08 | 28.3, 2.77 | 148, 325 | 168, 0 |

With `-scan-count 9000`, none of 5,526,024 samples differed from the log, and none needed a correction. The three earlier versions that ran as long had
44, 24 and 20 wrong samples, all from a late source that stamps only changes; the rules below came from them. The table precedes the last of those
rules. In the long run the signals are calmer, so the ratios at `max_bound` are higher: 26.8 for exact timestamps, of which 22.3 are their entropy, and
1.20 to 1.26 for changes only.

End to end, with three turbines per source on one site and the old and new binary alternating, a timestamp per scan cost 3.41, 3.69
and 3.60 times CSV before, and 1.00, 1.01 and 1.00 after. A timestamp per tag cost 6.04, 6.13 and 5.98, then 2.42, 2.45 and 2.44. Between
2,002 and 14,834 of 40,000 samples had a shifted timestamp before, and none after.

Three targets are missed:

- Exact timestamps per tag should cost 1.2 plus their entropy, which is 2.41 idle and 15.4 at `max_bound`. The codec spends about 0.4 bits
  more per timestamp than its 2.32, and these smooth signals need only 0.16 bits per reading at `max_bound`, so the ratio magnifies it.
  A held sample among jittered ones costs nearly as much as they do, although its own time is regular.
- A server that stamps only changes and samples them costs up to 1.2 at `max_bound`. About 0.3% of its held samples lack evidence
  and are left out, and an absence costs far more than a reading.
- node-opcua publishes every 50 ms at best, which alone is a median delay of 25 ms.

## What each change gained alone

| Change | Measured on | Without, with |
| --- | --- | --- |
| One flush per scan | Mosquitto, per scan, idle; nothing else applies there | 2.73, 1.00 |
| The time resolution | Per tag, at `max_bound` | 17.7, 1.00 |
| Asking again for 25 ms when 0 is revised to 100 ms | node-opcua, changes only with a resolution, at `max_bound` | 1.45 in 20 s, 1.01 in 90 s |
| Waiting for a steady tag instead of leaving it out | Virtual time, changes only, at `max_bound` | 1.20, 1.02 |
| Regular times for held samples among jittered ones | Changes only, per tag, exact, at `max_bound`, 20 s | 7.04, 5.96 |
| Held samples follow a jitter that the scan shares | `eval --workload storm-offsets --delivery on-change`, bits per reading | 1.85, 1.47, as its rows |

One scan of 80 tags, half of them held, takes 23 to 29 µs and allocates nothing.

## When a value may be held

No protocol bounds the time from a source's timestamp to its server, so silence is never proof. The rules make a wrong held sample
rare, and the last one repairs it. [A later fix](../bugs/sources/connector-held-value-exceeds-bound.md) requires more evidence.

1. With the `StatusValueTimestamp` trigger, a server that restamps reports every tag in every scan. Such a tag is never held, and its scan
   waits for nothing. One repeated value does not show that: an operator may write a setpoint twice, which would then be stale for
   ever. It takes three in a regular run. A noisy tag never repeats, so it counts as restamped if most of the others are.
2. Any other tag is held once the server has published 200 ms past the time, plus its sampling interval. The margin follows the
   lateness that was seen, up to 700 ms. With a decay of 1 ms per 2 s, one stall cost half a second of age for a quarter of an hour; it is now
   1 ms per 400 ms, and a stall of the server itself does not count.
3. A later change of the tag is evidence too, at once if the server reports every change.
4. Nothing is held across a late publish, an overflow, or the first 5 s in which a busy source is silent.
5. A change that precedes held samples rewrites them as correction rows, and history returns the newest correction.

Rule 3 was wrong twice for a server that samples. A late source delivers several scans at once, and the server reports the first and the last.
Comparing timestamps alone left 73 of 4,767 samples wrong. Comparing arrivals too fixed the short test, and a run of 15 minutes found 44 of
215,071: the first scan of the burst was already behind the watermark, and was filled before the last one arrived 50 ms later. A scan now also
waits that long after its own arrival, and one that arrived together with the previous scan is not filled before a pending change. Never filling before a pending change is simpler, but it leaves out the two scans before every change.

Corrections could have been retractions, which need no guess of the right value. They would need a quality that history hides, and the
late change states the value anyway.

What remains:

- A held value that is corrected later was live meanwhile.
- If one tag alone is late and the server's sampling then misses its change, nothing reveals it.
- A correction does not reach a sample from before a restart of the device, or one whose time is only an estimate.

## Subscription parameters

Sampling interval 0 is not always the best. node-opcua revises it to a window of 100 ms in which it folds changes, which drifts against a scan of
100 ms and drops one now and then. It grants 50 ms on request. With the trigger it also repeats every sample of an item that it polls, so equal
notifications are dropped. Interval 0 would let a tag at 1 kHz flood the link of a user who has set 100 ms, so a tag that proves faster than
`interval` is sampled at it.

## Scans and the resolution

A scan ends when a tag repeats, or after three quarters of a period if it has had a pause, so a wrong phase corrects itself. The period comes from
the tags whose intervals are multiples of one time. My first version accepted 1 ms, of which everything is a multiple, and made 88 million samples of 1.9
million readings with random times.

Rounding to multiples of the resolution would split every scan that straddles one, and the first timestamp of a scan keeps its jitter. Neither was
built. A row instead gets the previous row's time plus the period for as long as that is within the resolution of all its readings.

## Clocks

The offset to the server was its smallest measured value, which rounding often made -1 ms. It now changes only when an exchange
contradicts it by more than 50 ms, and returns to zero when that is plausible. A wrong clock therefore gets a constant offset, and regular times.
