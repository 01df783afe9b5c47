# Impairing the paths between any two nodes

## Problem

A scenario could change only the site's link. A half-dead gateway, a slow leader and distant zones needed scripts with root
and `netem`, so `bench` could not report their blind time. `demo` and `bench` must go on needing only Go, and twins,
devices and clients talk over TCP, on which loss acts as delay and backoff, not as missing bytes.

## Options

Only the last two were built.

| Option | Assessment |
| --- | --- |
| A user namespace, with a network namespace and a TUN device per node | It has the kernel's own TCP. It needs Linux with unprivileged namespaces, which common distributions and containers forbid, and the API would leave loopback. |
| Hooks at each dial and listen of the product | The tested code would differ from the deployed one, and each new socket would need a hook. |
| A relay that delays bytes by a formula for retransmissions | It has no congestion window, so 20% loss would look far milder than it is. |
| A relay that passes TCP through gVisor's stack | Chosen. Both ends of each connection are in one stack, whose IP packets share a bottleneck with the pair's UDP. |
| A relay that only delays | Chosen for paths that no event changes, such as those between zones. With 12 sites, 40 ms between zones and 324 reads a second, the stack took 0.39 cores; with 30 sites and 447 reads, the delay line took 0.08. It has no slow start. |

A relay must know who dials. Each node therefore gets its own addresses for the others. That works for twins because they pass on
a topology only if its generation is higher. A `rollout` in such a run would replace those addresses.

## Limits

- A node's socket ends at the relay, so `connect` succeeds at once and keepalives see no fault. A refusal arrives as a reset.
- A rate applies per pair of processes, not per machine.
- `ListSites` names the addresses that the answering twin uses. With more than three twins, clients then do not find a site's hosts,
  and their requests are forwarded.

## Blind time

The checker extends a subscriber's blind time for a device at each lag sample in which some `high` value is past its limit, and the
device has taken a reading of that channel that is not. The scenario exempts only a stopped device, and a site all of whose links
drop everything towards shore. So the time after a link's return counts, and a lost downlink does too. The streams of one device
count together, which can only lengthen the figure.
