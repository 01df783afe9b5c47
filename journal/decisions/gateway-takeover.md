# A takeover in a fade

## The problem

A gateway killed in a fade left `high` stale for up to 11 s; the target is 3 s. The standby started at half of the configured
rate and overflowed the link. [overload-allocator.md](overload-allocator.md#a-priority-inversion) had calculated that telling it the
capacity would still leave 3.5 s. That was right, but most of those bytes need not precede `high`.

## Each change's gain

The model site with the codec's frame sizes, in calm weather, 10 or 20 seeds. Cells are the time from the kill until
every `high` stream is under 2 s for good, median / worst.

| Change, in order | 400 kbps | 150 kbps |
| --- | --- | --- |
| Before | 2.3 / 5.0 s | 7.0 / 9.0 s |
| Adopt the other's capacity, and count connecting devices as taken from it | 0 / 1.5 s | 6.2 / 8.8 s |
| `high` before control, with reports at the front of control | 0 / 0 | 1.7 / 23 s |
| Discard the samples of packets sent as a standby | 0 / 0 | 1.5 / 2.5 s |

- **The share.** Shore counts a dead gateway's devices for 3 s. Half of the configured rate hid that; half of a faded rate would shed `high`.
- **Registrations** and their bindings are 30 kB, 1.7 s at 150 kbps. Shore has already accepted those devices, so their frames do not depend on them.
- **Reports** waited behind the registrations, so the outbox of 600 directives stayed unconfirmed. Retransmissions followed although little was
  lost; the likely cause is three replicas repeating the outbox on the faded downlink. This part was not measured alone.
- **The 23 s** came from a measurement that began with one of the standby's empty packets, which had met the other gateway's queue.
  It spanned the idle time before the takeover and gave 32 kbps.

The whole system in virtual time, seed 11, as worst `high` lag / time until fresh:

| | Before | After |
| --- | --- | --- |
| Killed at 4,000 kbps | 0.73 s | 0.54 s |
| Paused at 4,000 kbps | 1.22 s | 0.93 s |
| Killed at 400 kbps | 2.7 / 2.1 s | 1.6 s / 0 |
| The same at the storm's peak | 3.3 / 3.4 s | 1.9 s / 0 |
| Killed at 150 kbps, seeds 11 to 13 | 4.7 to 5.5 / 6.0 to 6.3 s | 2.0 to 2.5 / 1.5 to 2.0 s |
| Paused at 150 kbps | 5.5 / 7.4 s | 2.5 / 2.0 s |

## Where the capacity comes from

Released devices could not carry it. Shore already receives it in each status. A released gateway reads a varint after the outbox's end as
the offset of outbox data, and ignores it if no bytes follow, so the field needs no negotiation. With twins that do not send it, the model
gives 6.6 / 10.5 s at 150 kbps, about as before.

## What remains

- With 5% loss in bursts of 4, at 200 kbps, the median is 2.8 s instead of 6.2, and no run sheds `high` (7 of 30 did). But 12 of 30 runs have
  a stale moment later than 3 s.
- At 400 kbps the resent frames now widen `normal` and `low` at once. In two of two seeds, most `low` lanes were widened a second time after the restoration.
- From the false estimate of 32 kbps, `high` did not recover within the 23 s of the run. At that rate a probe holds about one packet.

## A gateway with two devices

One of about 100 runs on real processes, at 255 kbps, had two of 600 turbines stale from its start to its end. They came back
when the gateways restarted. I first suspected the model's delivery, but the run had exactly six keyframes, three for each. The
logs were gone, so the cause is inferred: in virtual time, two devices that restart onto the other gateway give the same picture.
That gateway had the minimum share of 1%, or 2.6 kbps. Its keepalives to three replicas and its reports used all of it, and it
saved nothing for 30 s.

| Option | Verdict |
| --- | --- |
| The smaller gateway sends its devices to the other | A device that cannot reach the other would be dark even on a fast link. |
| Raise the minimum share | An idle standby would cost every site that much. |
| **Each gateway with devices gets 8 kbps, and the rest is split by count** | Costs 8 kbps only while the devices are split. |

`TestP2DeviceAloneOnAGatewayStaysFreshOnASlowLink` has a lag of 13 s and rising without it, and under 3 s with it. The 8 kbps
are three times what the starved gateway sent; I did not search for the least value. My first version divided by the
estimator's rate, which is infinite until a fade, and so changed nothing.
