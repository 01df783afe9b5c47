# Leaving a gateway that is half dead

All data is simulated. [The rule in use](../../docs/format/gateway-choice.md) is the second version. The first is 8af46ae1, which
ccce5e9b set aside and 24ad9fa8 restored.

## The problem

A device left its gateway only if that was silent or reported its link down, and any acknowledged packet kept a link up. A
gateway with 50% loss, 2 s of delay, 12 kbps, a 300-byte MTU or a congested LAN port kept its devices until its repair. The
opposite error is as bad: in a fade frames are late too, and a move costs every registration and resent frame again
([gateway-takeover.md](gateway-takeover.md)).

## The rule

A device ranks the progress of both gateways as none, late or timely. It judges its own gateway by the age of its oldest unsaved
`high` frame. The standby has no frames, so its evidence is the hard part:

- The time that its own reports take to be saved, with the repairs that its loss makes likely.
- Whether its packets met a queue or an outage within 10 s. It causes neither, so it then shares the fault.
- A trial on request: a burst that shows its loss, its rate, that large packets pass, and that shore saves.

| Option | Verdict |
| --- | --- |
| Leave whenever frames are late | Not built. Every deep fade would move the site back and forth. |
| Compare the two save delays only | Not built. Once the active gateway has slowed down, the link's queue is empty while its own is still long, so a fade looks like a throttled gateway. |
| Gateways compare their loss rates | Not built. It misses the LAN, and needs a case for each fault. |
| Send late frames through both gateways, and stay with the faster | Not built. In a fade it adds load, and the standby's empty queue always wins. |
| **Ranks, with evidence of a shared fault and a trial** | Chosen. |

## The first version

Times are the sum of the time for which any `high` value lags by 2 s, in 30 s of a fault.

| Change, in order | Before | After |
| --- | --- | --- |
| Ranks from the standby's own small packets | Up to 28 s | Up to 1.4 s, except on a lossy LAN |
| A frame that has not reached the gateway in 0.5 s is late | Lossy LAN: up to 4.0 s in 6 seeds | Up to 1.5 s in 16 |
| The trial | 150 devices, one seed each: common 50% loss moved all, and a fade with a queue of 50 ms moved 114 | Neither moves a device. It adds up to 0.4 s on a delayed gateway. |
| Loss counts by its share, and a device does not return to a disturbed gateway (measured together) | Lossy: 7.1 and 13.5 s in 2 of 8 seeds | 1.6 and 3.1 s |
| The rest follow once a tenth has left after a trial | Throttled, 600 devices: 281 moved | All move. The 3.1 s above became 0.9 s. |
| A queue is measured against the uncorrected round trip, and trials do not feed the estimator | Lossy: 8.3 s in one seed | 0.3 s |

Wrong guesses:

- Three losses in 10 s meant a bad link only while the standby was idle. With its first devices it lost that many at 1%, and the rest stayed away.
- The base round trip subtracts a packet's sending time at the estimated rate. The standby had adopted the lossy gateway's
  estimate, so a trial gave a base of 150 ms instead of 604, and every later packet seemed queued.
- Counting two silent paths as a disturbance changed nothing in 30 runs with common loss, and was removed.

It still missed 3 s in 3 of 8 runs of a lossy gateway on real processes, and in some seeds.

## The second version

*Stale* is the summed time with a lag of 1.7 s or more, from which clients flag a value on this link. 30 devices.

| Change, in order | Before | After |
| --- | --- | --- |
| Loss is no veto, but lengthens the standby's save delay. A trial has empty packets too, and is repeated after 1 s. | Seed 316: a congested gateway was blind for 9.6 s, and a lossy one stale for 7.6 s. A lossy fade moved 4 devices in seed 329. | Blind for at most 2.3 s in 20 seeds each. No move in 8 lossy fades. |
| A trial bounds the link's rate. A starved device moves if that is twice the active gateway's estimate, and the standby starts from it. | A gateway that has adapted to its throttled path has no late frames. A standby started at 78 of 3,960 kbps, and took 11 s to probe up. | Traced trials proved 0.8 to 2.5 Mbps. |
| A passed trial replaces the lead of 0.4 s | Lossy: stale for a mean of 1.57 s in 30 seeds. Real processes: over 3 s in 2 of 9 runs. | 1.24 s in 17 seeds. Real processes: 0.6 to 2.0 s in 8 runs. |

Under heavy loss each device is late only for a moment, and a different one each time. The site was stale again and again while no
device collected its own lead. The trial is evidence for the whole site, so the second late frame now suffices.

Wrong guesses:

- **Counting the rows' wait for a request** in a frame's age gained nothing: 1.57 s against 1.58. On a link of 20 kbps it raised
  the trials in 150 s from 2 to 7. Only a row that is late before it is requested counts now.
- **A trial is harmless.** Three packets of 576 bytes took 0.7 s of that link. The active gateway saw a fade, and widened every
  lane, which delayed the site's training. A trial is now scaled to the known rate, and its interval doubles.
- **Asking for the trial 0.5 s early** saved 0.3 s, but 1.5 s is an ordinary repair. It was removed.
- **A faster standby is better.** With 50% loss for both, its trial was 16 times as fast as the active gateway's estimate, and all
  devices moved. It would have come to the same estimate, so heavy loss now excludes that reason.

## Result

Real processes have 30 turbines, and ran ten times each on a machine with a load of 100 to 250 on 32 cores. Their figure is the summed
time for which a subscriber's `high` value was flagged stale. The simulated one is the blind time, from
`go test ./internal/lab/deterministic -v -run LeaveAnImpaired -first-seed 401 -gateway-devices 600`.

| One gateway is | Before either version: blind, 30 devices, 6 seeds | Real processes, worst of 10 | 600 devices, one seed |
| --- | --- | --- | --- |
| Lossy | 20.6 s | 2.4 s | 0.8 s |
| Delayed | 28.2 s | 1.8 s | 1.6 s |
| Throttled | 6.4 s | 1.9 s | 0; 240 kbps kept `high` fresh, and no device moved |
| Stalled | 26.8 s | 2.0 s | 1.6 s |
| Flapping | 1.6 s, repeatedly | 1.4 s | 0.2 s |
| Congested on its LAN | 27.8 s | 1.1 s | 1.5 s |
| Lossy on its LAN | 2.7 s, repeatedly | 0.4 s | 0 |

No run had more switches than devices. Nine of the 70 real runs failed another check: that build's Go client read without a barrier, and
one client was 0.1 s behind another. A later build reads behind the barrier on a LAN, and passed all of 25 runs, the lost downlink included.

## Limits

- The threshold is two round trips plus 0.6 s, so a link of 600 ms each way is blind for longer.
- A policer that lets a burst pass makes a fade look like a throttled gateway. The hold then doubles, up to 5 minutes.
- While the standby is disturbed, devices stay on an impaired gateway that saves anything.
- A device without `high` channels only follows others.
