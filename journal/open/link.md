# Open points of the link and the allocator

All runs use simulated devices.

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

## Link rates

- Held flags raise the minimum rate on change by about 7% over 23608a3. Skipping the residual of a held sample was not tried.
- From a new site's start, survival is [missed](../decisions/real-process-rates.md#the-start) on 64 kbps with 600 ms each way, and on 72 kbps on change.

## Expected failures

| Test | Cause | Tried |
| --- | --- | --- |
| `TestRolloutOfAHighBoundBlindsNobodyOnALongRoundTrip` | A changed lane waits for shore to accept its list. | [Sending at once](../decisions/revisions.md#blind-time-of-a-changed-bound) got keyframes rejected, and was blind for as long. |
| `TestImportOfOneDeviceKeepsTheOthersFresh` | An import's frames precede those of the other devices. | [Rejecting them, and later deferring them](../decisions/late-frames.md), kept the others fresh. Both hid alarms, and were undone. |
| `TestHighIsWidenedUntilLowIsFreshOnANarrowLink` | With 150 model devices on 32 kbps, `normal` and `low` are fresh for 93 to 98% of the time, and lag by 11.5 s while some `high` lanes are nominal. The link carries less than the allocator plans. | [Three fixes](../bugs/link/narrow-link-never-repairs-low.md) raised that from 75%. What else the plan omits was not traced. |
| `TestCutToASmallBackupKeepsNormalAndLowFresh` | Frames that were encoded for the primary link precede all newer ones. `normal` and `low` lag by 28 s, against under 10 s on a site that stays on the backup. | [New segments](../decisions/late-frames.md#a-cut-to-a-small-backup) gave 21.5 s. Their keyframes alone exceed what the link carries in time. |

## Checked by a run

| Point | Run | Result |
| --- | --- | --- |
| Three gateway tests passed by their seed | `TestP2GatewayFollowsAnUnannouncedFade`, `TestFullPacketsDoNotShortenTheHighInterval` and `TestP2SecondLossDoesNotMakeHighStaleOnAFullLink` on seeds 0 to 11 | All 36 pass. |
| A step from 360 to 45 kbps with an MTU of 576 cut the estimate to 13 kbps | 60 model devices, 8 seeds | Not reproduced. After 20 s the estimate was 44 to 48 kbps. `high` lagged by up to 1.9 to 5 s, and then had a 99th percentile of at most 1.7 s. Nominal bounds returned within 6 s of the link. |
| The black-box audit reports an announcement that does not follow its predecessor | Its logs for seeds 5501 to 5503 | No bug. Both reports are the documented jump of the sequence after a restore. Neither concerns `decimate: no`. |
| It reports a bound wider than announced for its time | The same logs, and seed 2202 with 16 devices | No bug. The printed values have their nominal bound. The checker takes the bound for 0 if a widening is announced before a stream's first value. |

## A standby's chance losses

A standby sends a probe every 0.65 s, so two chance losses in a row look like an outage, which keeps the devices away for 10 s. `TestTwoLostProbesDoNotDisturbAStandby` is the expected failure.
In `TestDevicesLeaveAnImpairedGatewayOnce/throttled`, that fits seed 1099,
which is blind for 8.8 s; the other seeds from 1000 to 1149 have at most 2.5 s. Waiting for a third loss was not tried, since the standby would then miss the short outages that it shares with the active gateway.

## From reading only

| Point | State |
| --- | --- |
| One device's bulk import, or a very tight lease, widens other devices' `high` | The documented order widens every `high` lane before it decimates or sheds any, so one heavy lane can widen all. It is announced. Isolating a device would change that order. |
| Lanes stay widened above 90% nominal demand, and backfill waits | That is the documented hysteresis. Below the sustained rate no allocation can complete history. |
| `high` exceeds 2 s after a deep fade, or on a long round trip | Flagged stale. A fade cannot be seen within a round trip; see [the collapse](../bugs/link/collapse-repairs-single-row-frames.md). |

## Not investigated

- The pause after a refused shared checksum, which is CPU time that the simulation does not model.
- `high` is fresh and unflagged for 95.8% after a cut to a backup of 64 kbps, and a metered site of slow tags takes 10.0 kbps. The
  targets are 99% and 8 kbps. Neither was measured again after the changes to [the start](../decisions/real-process-rates.md).
