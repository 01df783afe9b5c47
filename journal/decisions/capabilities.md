# Capabilities and their activation

## Problem

Each of the first four releases raised the protocol versions, so an upgrade stopped every twin and blinded the control room for
79 s, and each turbine until somebody reached it. A replica also applies old entries again at each start, so two releases
must make exactly the same of every entry.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| What nodes state | A range of versions, or a set | A set of bits. With one version, a change among the twins would wait weeks for the last turbine. Names would cost bytes in every status of a metered link; the price is that an older release can only say `#3`. |
| Who decides | The catalog for the fleet, or each site's log | Each site. It must change `Apply` at an index of its own log anyway, and serves without the catalog. |
| Which twins count | The site's three, or all | All, because the controller can give any of them a replica. |
| Where the activation lives | A command of the state machine, or a field of the entry | The entry, and the snapshot file's header. The catalog gets it too, and an older release refuses a snapshot before it parses one. |
| A node that goes back while the entry is in flight | Let `Apply` check again and decline, or activate regardless | Activate. An older twin cannot evaluate a condition that it does not know, so it would have to stop in both cases. The node is refused like one that returns a second later. |
| When | At once, or by a command | At once, unless the plan has `hold_capabilities`. A forgotten command leaves a fleet on old behaviour for good. |
| Refusing a twin | At the entry, or at its start | Both, and on a peer's report. The store can be ahead of the snapshot, so maintenance could read a new format before the replay reaches the entry. The report spares an empty twin a copy of the site. |
| Refusing a gateway | Exit, or stay up | Stay up without devices. A restart loop costs the link its handshakes, and `status` could not name it. |

The first version refused an outdated gateway's devices with a `Refuse` message. That makes a healthy device's writes return
`ErrRefused`, so the gateway now only disconnects them.

The catalog has no devices. If it activated a capability that concerns them, the twins could no longer go back while every
site still waited. It therefore activates only those that concern twins alone.

## Testing without a second release

Release 0.5.0 has no capability. A flag that hides one, or a dummy, would have shipped. The tests instead build this source a
second time with `go build -overlay`, which adds a capability for all roles and changes the digest of every entry while it is
active, so a replica that switched at another index is outvoted. The simulation passes each process its own registry. Neither
shows that a real future change is gated completely; that needs the same test against this release's binary.

The [figures](../../docs/performance.md#rollouts-and-restarts) are from those two builds.
