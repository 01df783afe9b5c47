# Leaving a gateway that is half dead

This design is built and measured, but is not in the product: it still misses the limit of 3 s under heavy loss, and causes rare
switches in a lossy fade ([what remains](#what-remains)). Its code and tests are in 8af46ae1, and ccce5e9b
removes them: revert that commit to continue. [gateway-choice.md](gateway-choice.md) still describes the rule in use.

## The problem

A device left its gateway only if that was silent or reported its link down, and any acknowledged packet kept a link up. A
gateway with 50% loss, 2 s of delay, 12 kbps, a 300-byte MTU or a congested LAN port kept its devices until its repair. The
opposite error is as bad: in a fade frames are late too, and a move costs every registration and resent frame again
([gateway-takeover.md](gateway-takeover.md)).

## The rule

A device ranks the progress of both gateways as none, late or timely, and moves when the standby has ranked higher for 0.4 s.
It judges its own gateway by the age of its oldest unsaved `high` frame. The standby has no frames, so its evidence is the hard part:

- The time that its own reports take to be saved, which covers a slow shore and a long delay.
- Whether its packets met a queue, loss or an outage within 10 s. It causes none of these, so it then shares the fault.
- A trial on request: a burst of 3 to 8 full packets, of which at most one may be lost.

| Option | Verdict |
| --- | --- |
| Leave whenever frames are late | Not built. Every deep fade would move the site back and forth. |
| Compare the two save delays only | Not built. Once the active gateway has slowed down, the link's queue is empty while its own is still long, so a fade looks like a throttled gateway. |
| Gateways compare their loss rates | Not built. It misses the LAN, and needs a case for each fault. |
| **Ranks, with evidence of a shared fault and a trial** | Chosen. |

## Each change's gain

All data is simulated. Times are the sum of the time for which any `high` value lags by 2 s, in 30 s of a fault.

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

## Result

`go test ./internal/lab/deterministic -v -run 'ImpairedGateway|FaultOfBoth' -gateway-seeds 10 -first-seed 301`, with 30 devices.
The rule was not tuned on these seeds; the old rule ran seeds 1 to 6. Cells are the worst unbroken blind time.

| One gateway is | Old rule | New rule | 600 devices, one seed | Real processes, summed stale time |
| --- | --- | --- | --- | --- |
| Lossy | 20.6 s | 1.4 s | 0.2 s | 2.2 to 3.4 s; above 3 s in 3 of 8 runs |
| Delayed | 28.2 s | 1.3 s | 1.4 s | 1.7 s |
| Throttled | 6.4 s | 1.2 s | 0.1 s | 1.7 to 1.9 s |
| Stalled | 26.8 s | 1.3 s | 1.7 s | 1.7 to 1.8 s |
| Flapping | 1.6 s, repeatedly | 0.3 s | 0.2 s | 1.0 to 1.1 s |
| Congested on its LAN | 27.8 s | 3.3 s once, otherwise 1.1 s | 1.2 s | 1.1 to 1.5 s |
| Lossy on its LAN | 2.7 s, repeatedly | 0 | 0 | 0.6 to 0.7 s |

Each simulated run had as many switches as devices. Thirteen faults of both gateways (fades, overload, loss, delay, a smaller MTU,
outages, a paused shore) caused no switch in 10 seeds each. The tests of random faults pass with 500 seeds.

## What remains

- On real processes the lossy gateway misses the limit. In one such run the first device moved within 3 s, and the last 4 s later.
- The 3.3 s fit a trial that failed by chance and was repeated after 3 s; that cause is inferred.
- A fade with 5% loss in bursts caused 4 switches in one of 30 seeds. The mean stale time rose from 1.5 to 1.7 s. Trials on a full link are the likely cause.
- A frame's age leaves out the time that its rows waited for a request, which a lossy gateway stretches. Counting it should make the move earlier.
- The standby inherits the impaired gateway's estimate of the capacity, 29 kbps in one run, and must probe up from it.
- A disturbed standby gets no devices from a gateway that saves anything, so a half-dead gateway on a link with 10% loss keeps them.
- A device without `high` channels only follows others.
- With 150 devices, an MTU that shrinks to 576 bytes for both gateways blinds the site for 15 s under either rule. One of three seeds then moved the whole site once.
