# Open points of the cluster and the link

## No fix exists

| Point | Reason |
| --- | --- |
| A replica that crashes while another is down stays unavailable (J17, D11) | The survivor sees the same whether that disk is current or old; see [the fix for clean stops](bug-known-restart-with-one-twin-down-stops-site.md). |
| Only one peer can confirm a clean stop | If either could, the replica could commit with one while the other is cut off, be rolled back to its stop, and return to the other. That peer sees the same as when the first has died. |
| A new deployment waits while one twin has a damaged database | Its disks equal those of a site with one damaged and two emptied copies, which must not start empty. The operator empties the damaged directory. |
| Two damaged databases need `recover` (J18) | The third copy can lack saved entries, so only the operator can accept their loss. |
| `recover` drops entries beyond the known commit index | It does so only if the survivor led or had begun an election. Those entries cannot be told from a deposed leader's. Devices refill the rows in the new epoch. |
| A missing `db/synced-logs` disables that check | The directories of earlier releases lack the file too. A log that is also damaged then counts as an old disk, which peers repair. |
| Late readings look fresh if gateway and twins are equally behind | The device sees the same as when only its own clock is ahead. |

## Not attempted

These come from reading, and were not reproduced.

| Point | What a fix needs |
| --- | --- |
| After an upgrade, the only replica with the agreed state dies before the others have copied it | The site waits for it, or for `recover`. Adopting another state automatically needs a new epoch, because the agreed one was served. |
| A slow channel's reading can have a widened bound before the effective time (D38) | Repeating the announcement, as decimation does. It needs the lane's earlier levels, or each lagging channel would announce a widening from level 0. |
| A leader does not truncate its log during a transfer | A limit would keep a slow transfer from ever finishing. |

J20, J52 to J61, the device in J62, D15, D16 and D36 were not reproduced. J19 remains if no gateway confirms the start.
