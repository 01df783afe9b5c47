# Open points of the link and the allocator

All runs use simulated devices.

## Checked by a run

| Point | Run | Result |
| --- | --- | --- |
| Three gateway tests passed by their seed | `TestP2GatewayFollowsAnUnannouncedFade`, `TestFullPacketsDoNotShortenTheHighInterval` and `TestP2SecondLossDoesNotMakeHighStaleOnAFullLink` on seeds 0 to 11 | All 36 pass. |
| A step from 360 to 45 kbps with an MTU of 576 cut the estimate to 13 kbps | 60 model devices, 8 seeds | Not reproduced. After 20 s the estimate was 44 to 48 kbps. `high` lagged by up to 1.9 to 5 s, and then had a 99th percentile of at most 1.7 s. Nominal bounds returned within 6 s of the link. |
| The black-box audit reports an announcement that does not follow its predecessor | Its logs for seeds 5501 to 5503 | No bug. Both reports are the documented jump of the sequence after a restore. Neither concerns `decimate: no`. |
| It reports a bound wider than announced for its time | The same logs, and seed 2202 with 16 devices | No bug. The printed values have their nominal bound. The checker takes the bound for 0 if a widening is announced before a stream's first value. |

## From reading only

| Point | State |
| --- | --- |
| One device's bulk import, or a very tight lease, widens other devices' `high` | The documented order widens every `high` lane before it decimates or sheds any, so one heavy lane can widen all. It is announced. Isolating a device would change that order. |
| With unequal lag limits, the load is tested only over the longer interval | Open. A backlog of the other priority can be late, flagged, without causing a step. [One attempt](bug-link-long-low-limit-makes-normal-stale.md) degraded `high` needlessly. |
| Lanes stay widened above 90% nominal demand, and backfill waits | That is the documented hysteresis. Below the sustained rate no allocation can complete history. |
| `high` exceeds 2 s after a deep fade, or on a long round trip | Flagged stale. A fade cannot be seen within a round trip; see [the collapse](bug-collapse-repairs-single-row-frames.md). |

## Not investigated

- Lag of 2.0 to 2.1 s in a fivefold surge.
- Single sightings: backfill stalled for 90 s, no value for 43 s after a restore, and trained simulations that did not start.
- Lag under a divergence every 1.5 s, the pause after a refused shared checksum, and resynchronization on a slow link.
- False fades on jittery links, competing estimates of two gateways, and two gateways exceeding `link_kbps` for 2 s.
