# Several links per site

All figures are from simulated turbines in virtual time, unless real processes are named.

## The problem

A site had one link. When it failed, the site was blind, although most have LTE or a satellite channel beside it. Those
are thin, slow and billed by the byte: the session's probes and acknowledgements alone would take 5 GB a month.

## Shape

| Option | Verdict |
| --- | --- |
| One session per link, with devices moving between them as between gateways | Not built. Every switch would register 600 devices again over the thin link, and no block could be repaired on another link. |
| Failover below the gateway, in a router | Not built. The gateway would learn of 64 kbps as a fade, a second later and with a full queue, and could not keep backfill off it. |
| One session and one repair queue, with paths, an estimator, a pacer and an MTU per link | Chosen. Commits are acknowledged per session, so any link can report them. |

Shore needs no configuration of links. A packet says whether its link is the active one, and the gateway's reports name the rest.

## Leaving and returning

A switch has two stages, because a burst of lost acknowledgements looks like a cut for its first 350 ms. The first moves only
`high`, and stops encoding the other lanes. The second, after 1.4 s, gives the allocator the backup's rate. One stage would
decimate 600 turbines at each false alarm.

A fixed hold time of 10 s before a return would turn a glitch of 2 s into 12 s on 64 kbps, which is worse than having no backup.
The hold therefore equals the outage, from 2 to 10 s, and doubles if the link fails again.

A link that answers is not yet one that works. Loss is weighed by bytes, and a recovering link is tested with padded packets,
because a path that drops all data still passes probes.

**Mistakes.**

- A standby was judged by the active link's timeout at the instant that the active link failed, so both were down for 110 ms.
- With a backup, a gateway whose own path to the primary is broken stays up. Devices therefore no longer moved to the other
  gateway, and the site paid for the backup indefinitely. Heartbeats now state the link's rank.
- Replacing `link_kbps` by a named link ended all connections, since a link was identified only by its name.

## Budgets

| Option | Verdict |
| --- | --- |
| A file on each gateway | Not built. Gateways keep no state, and neither would know the other's bytes. |
| Shore counts what it receives | Not built. Lost packets are billed too, and three replicas would each have to log their count. |
| Gateways report, shore adds up in the replicated state, acknowledgements return the sum | Chosen. |

Reports run ahead of the truth, so that a crash loses no bytes. At first the advance followed only the last second's rate. On real
processes, a gateway that was killed just after a failover then left 14 of 86 kB uncounted. A standby now holds a standing
reservation. With eight gateway crashes in 200 s, a link stays within its budget of 800 kB, and uses over three quarters of it.

A site whose links all have budgets would never complete its history if backfill waited for a free one. It backfills while its
first link is ahead of an even pace.

## The idle standby

One probe and its acknowledgement take about 170 bytes, so 30 MB a month allow one in 15 s for the whole site. The gateway with
the devices sends one in 25 s, and the other one in 2 minutes: 24.5 MB a month at 1% loss, over 20 minutes. So rare a probe says
nothing about which replica is alive. A link that takes over copies that knowledge from the link that it replaces.

## Ages

A device knows cluster time only as a lower bound that is one downlink delay old, so ages exceed the lag by that delay. Only a
declaration can remove it, since no exchange can measure a one-way delay. A round trip below twice the declared delay refutes it.
Separately, the allocator now shortens `high`'s interval by the remaining error.

## Results

One run each, cold, with the backup at 1% loss.

| Case | Result |
| --- | --- |
| 24 turbines; the primary is cut, with a backup of 64 kbps and 600 ms | Never blind; `high` 100% fresh and unflagged |
| 600 turbines in fair weather, with a checksum per frame | Blind for 5.1 s |
| 600 turbines, cut at the storm's peak, with shared checksums | Blind for 4.4 s |
| Back on the primary after an outage of 30 s | 11 s |
| `storm-fade` with a backup of 128 kbps and 50 ms | `high` 100% fresh; the backup carried 91 kB |

The blind time is that of the frames which were encoded for the fast link and are still unsaved: about 0.9 s of them. Those that
probably crossed before the cut are repeated last, by when the backup has brought their acknowledgement.

At the storm's peak, 4% of the `high` lanes at first stayed stale for 30 s. I guessed that their devices had moved to the other
gateway, which was wrong. They had been shed for under a second, and a device then froze its allocation until the shedding of its
other lanes was saved, behind 110 kB of backlog. `high` now keeps its rows while it waits for that, so the shedding can be undone.

These runs precede parity. A cold storm needs more than 64 kbps. `normal` and `low` are stale for about 30 s after such a cut, and without parity each loss makes
some of `high` stale, because no repair over 600 ms is in time.
