# Open points of the link and the allocator

All runs use simulated devices.

## Open, with an expected failure

Each is flagged or announced, and ends by itself. A fix would change the control rules' limits, and none was landed.

| Point | Run | Test |
| --- | --- | --- |
| With unequal lag limits, the priority with the shorter one can turn stale when widening is not enough | After a 30 s surge to ten times the link, `normal` lagged by 13.5 s, with limits of 10 and 60 s. Testing every stage over the shorter interval gave the same lag, and [degrades `high`](../bugs/link/link-unequal-lag-limits-degrade-high-repeatedly.md). | `TestBacklogOfThePriorityWithTheShorterLagLimitIsDecimatedInTime` |
| A loss just after a collapse makes `high` stale | From 4,000 to 260 kbps, 2 of 32 runs lagged by 2.3 and 2.6 s. Ten seconds later all were at most 1.7 s. A [longer interval](../bugs/link/collapse-repairs-single-row-frames.md) was worse. | `TestP2LossAfterACollapseOfTheRateKeepsHighFresh` |
| A lane whose decimated frame occupies the link for about half of its lag limit decimates `high` again with each frame | With a frame of 30 kB on 64 kbps, `high` was decimated for 3.5 s in every 4.6 s. | `TestLargeDecimatedLaneDoesNotDecimateHighRepeatedly` |
| Heavy jitter throttles a model's download | Of 8 drawn sites of 100 turbines with a trained model, one did not start in time: on 187 kbps with 300 ms of jitter and 5% loss, the download took 26 minutes. Jitter reads as a queue, and the rate rises only after a measurement without any delayed acknowledgement, so it falls to one part a second. This fits the earlier trained simulations that did not start. | `TestJitterDoesNotThrottleAnObject` |

## Flagged lag and recovery

These ran in the deterministic simulation, or on the gateway's model devices where it says so. Every run recovered,
and the simulation's checker found no broken promise. Unless a row says otherwise, there are 600 turbines on 4,000 kbps, with 300 ms
of delay and 1% loss. Lag is the worst of any `high` stream.

| Point | Run | Result |
| --- | --- | --- |
| Failover in a storm | 2 seeds | Lag 0.5 s. |
| Mass divergence | Every device diverges in a storm, and the leader is killed 2 s later; 2 seeds | Lag 1.7 to 1.8 s. |
| Continual divergence | 300 in one minute of a storm; 2 seeds | [One cause is fixed](../bugs/link/small-backfill-lengthens-high-frames.md). `high` is fresh for 99.994 to 99.998%, and still reaches 2.6 s. That fits a recovery of 0.9 s and two repairs, but was not traced. |
| Divergence on a slow link | One every 1.5 s for a minute; 120 turbines, 70 kbps, 3% loss, 150 s; 3 seeds | `normal` and `low` lag by at most 10.8 s instead of the earlier 49 s, and are fresh for at least 99.89%. `high` reaches 3.8 s, and is fresh for at least 99.85%. |
| A fivefold surge | `surge`, on 650 kbps; 2 seeds | Lag 1.997 and 2.009 s. `high` is fresh for at least 99.999%. |
| Half of the devices restart | 120 turbines in a fade to 60 kbps; 3 seeds | Lag 2.7 to 3.6 s. |
| Gateways are killed twice within 0.5 s | The same | Lag 9.0 to 10.8 s. All lanes are fresh within 22 s. |
| `recover` with 3 s of downtime | 300 turbines, 150 kbps; 2 seeds | Lag 13.2 to 13.7 s. All lanes are fresh within 17 s. |
| No value for 43 s after a restore | 120 turbines: a fade to 60 kbps, a kill of all twins, a restore; 2 seeds | Not reproduced. `high` is fresh 11 to 13 s after the twins start, and the rest after 16 s. |
| Backfill stalled for 90 s | 20 turbines on 20 kbps: two backfills 13 minutes apart, or one after 300 s of outage; 2 seeds each | Not reproduced. No backfill paused for more than 15 s. |
| False fades | 400 kbps, 50 ms of jitter, 3% loss in bursts of 4; 100 model devices for 2 minutes, 24 seeds | The estimate never fell below 396 kbps. Two runs of 600 turbines widened nothing, with lags of 1.7 and 2.1 s. |
| A site on two gateways | 220 and 80 model devices; 8 seeds | Lag at most 1.2 s. In a fade to 150 kbps the estimates still compete: `high` is stale for 0 to 5.5%. Nominal bounds return within 6 s of the link. |
| Resuming a large shed lane decimates `high` | 5 model devices, one with a decimated frame of 30 kB, after a fade to 24 kbps | The documented order, which resumes lanes before it ends any decimation. It lasted 3.5 s while the estimate rose. |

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
| Lanes stay widened above 90% nominal demand, and backfill waits | That is the documented hysteresis. Below the sustained rate no allocation can complete history. |
| `high` exceeds 2 s after a deep fade, or on a long round trip | Flagged stale. A fade cannot be seen within a round trip; see [the collapse](../bugs/link/collapse-repairs-single-row-frames.md). |

## Not investigated

- The pause after a refused shared checksum, which is CPU time that the simulation does not model.
- Two gateways exceeding `link_kbps` for 2 s.
