# A returning twin takes its peers' state

All data is simulated.

## The problem

A twin of three in the fleet of 300 sites was [ready 66 to 87 s](../measurements/where-time-goes-fleet.md) after an absence of 38 s. It applied about
90 s of log again, and what arrived meanwhile, at the cost of ingestion. The target was 16 s. A replay of `L` seconds takes `L c / (A - c)`, where `Apply` needs
`c` cores and gets `A`. That grows with the absence, and without bound as the twin nears its limit.

## Options

Only the last was built. The other figures are calculated, with `c` = 1.6, `A` = 6.5 and 4 s for the start.

| Option | Ready after | Why not |
| --- | --- | --- |
| Give the replay all cores, largest sites first | 33 s | Eight slots instead of six had gained nothing. |
| Also take snapshots four times as often | 20 s | 36 MB/s of writes, always. The absence itself stays. |
| Skip the digest during a replay | 22% less | The digests are chained, so the replayed writes would never be verified. |
| Raft's snapshot, with the whole store | 85 s, measured on a wiped twin | It grows with the unsealed history. |
| The peer's state, and the keys of its store that are newer | | Keys carry no log index, and each replica seals and expires by itself. |
| **The peer's state, and the writes that its `Apply` has made meanwhile** | 14 to 34 s, measured | Chosen. |

The [rules](../../docs/format/replication.md#fast-forward) leave Raft alone: the log catches up as before, and decides when the replica votes. The store gets
exactly the writes of a replay, so it keeps its own sealed files. Every failure ends in the replay, so no part is ever sent again.

| Hazard | Rule |
| --- | --- |
| A forced recovery ends the log before writes that the store already has. | The writes wait until the own log has their entries, durably. |
| The replica stored wrong values before its crash. A replay would overwrite them. | The peer sends the writes since the last digest that both share. |
| A crash in the middle leaves the applied mark ahead of the writes. | The mark advances entry by entry, as in `Apply`. |
| The state holds retention horizons, which are not replicated. | It is refused unless they equal the own ones. |
| Raft installs a snapshot while entries are deferred. | They are dropped. Dispatching them would apply old changes of membership to the new configuration. |

## Measurements

Seconds from the restart to `/readyz`, with `bench --fleet`. Zone `a` is killed at 52 s, for 38 s. The zones are 40 ms apart.

The first 22 sites of `fleet`, with 189,000 streams, on twins with `cores: 1`. They and the harness shared three CPUs of a busy machine. Old and new alternated,
and differ only in this change. Each run checked 57 to 59 million live values and all history, and none was wrong or missing.

| Seed | Ready, old | New | `high` fresh, old | New | Longest blind time during the return, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 54.9 | 5.2 | 99.94% | 99.54% | 0.10 s | 0.19 s |
| 3 | 42.7 | 6.4 | 99.97% | 99.97% | 0.58 s | 0.29 s |
| 4 | 42.3 | 3.8 | 99.97% | 99.91% | 0.78 s | 0 |

Seed 2's new run had a stall of all sites at 23 s, before the kill. The returning twin needed 2.3 to 3.5 core-seconds instead of 24 to 27.
With the final build and a kill at 140 s, when every site has a snapshot, it was ready after 2.2 s (seed 6, one run).

All 300 sites, with 20 subscribers and 1,000 point reads a second, on one machine of 32 cores. The first three runs ended once the twin was ready, so they
report no check. Both builds have a faster `Apply` than that of the 66 s, and the new one has further changes.

| Build | Ready | Core-seconds of the returning twin | Log complete: half of the sites; the last | State adopted: half; the last | Core-seconds withheld in the run |
| --- | --- | --- | --- | --- | --- |
| Replay | 55.8 | 260 | 3.2; 5.1 | | 3 |
| Fast-forward | 14.0 | 60 | 2.4; 4.6 | 8.5; 10.7 | 6 |
| Fast-forward, on a busy host | 34.4 | 136 | 8.0; 14.0 | 19.9; 23.9 | 362 |
| Fast-forward, killed at 130 s | 24.0 | 101 | 6.9; 11.4 | 18.0; 19.8 | 88 |

In the runs killed at 52 s, 835 MB crossed the network for 130 to 145 sites. The others were replayed, because few had a snapshot yet and their logs were small.
The last run moved 1.1 GB for 247 sites. It checked 539 million live values and all history, and none was wrong or missing. `high` was fresh for 98.9% of that run,
and the longest blind time during the return was 1.2 s. No run of the replay has those two figures at this size.

## What stands in the way of 16 s

The target was met only in the run with a quiet host and few own snapshots. In the last run the log was complete 7 s later than in that one, and half of the states were adopted
within the last 2 s. That was not profiled. The likely causes, none of which was tried:

- The twin restores 1.1 GB of its own snapshots first, only to discard them.
- Leaders send old entries at an eighth of their rate while the busy twin answers 100 ms late, and no state is adopted before its log.
- All adoptions share the slots in turn, so they end together, and each state is older by then.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| The own snapshot's size tells whether a transfer pays. | By reading: a new site has none for 100 s. The estimate counts its log too, though for slow tags it is then a third of the real size. |
| A peer that is not heard for 500 ms has failed. | One stall sent every site to the replay (`TestStallOfBothPeersEndsNoFastForward`). |
| Any progress is better than a replay. | By calculation, 36 MB take 29 s at 10 Mbps. A transfer under 4 MiB/s is now cancelled. |
| Every site of 64 KiB should ask. | By calculation, ten turbines of 200 tags replay in 50 ms, less than a transfer's round trips. The limit is now 512 KiB; the 22 sites above ran with 64. |

With either limit, seed 602662 of the alarms' test failed for a while, with the symptom of the [open bug of seed 98000000](../open/rows.md). It also fails in 2 of
120 timings without the fast-forward. 300 seeds of the whole system and 300 of the cluster alone pass with a limit of one byte.

## Costs

- While a peer is down, a twin holds up to 512 MiB more. The survivors' resident memory at the return was 0.3 to 1 GB higher in the fleet, which includes the encoded states.
- The returning replica is a copy of one peer. If that one's memory is corrupt in a way that no digest has covered yet, the two later outvote the
  third. That was already so after a wiped disk.
- A twin still reads its own snapshots at the start, for the fallback and for the horizons.
- A small state on a thin link can take longer than its replay. An independent, model-made test on 8 Mbps had 4 to 9 s for 5,600 streams.
