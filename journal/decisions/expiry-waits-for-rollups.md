# Expiry waits for rollups

Three losses of statistics had one cause: the horizon moved whether or not the rollups before it were sealed. A replica caught up from
the log, lacked a file, or failed to write one.

| Option | Why not |
| --- | --- |
| Keep the files of frames after a failed round | Reads and rebuilds go by the horizon, so the frames would be kept and unreadable. |
| Seal the live summaries of expired windows | It leaves out backfill and late rows, which have none. |
| Seal inside `Apply` | It delays live values. |
| **Limit the horizon to the last complete round** | Chosen. The horizon was already each replica's own. |

The limit is stored. In memory alone, a restart would leave the horizon behind frames that are already deleted, and their gaps would read as
`no_data`. A round counts as complete if only lost or undecodable data has failed it, or a full disk, because waiting would not end.

The simulation had runs with a retention that never sealed. They would have passed without expiring anything, so they now seal.

## Repair

Equal contents give a file the same name on every replica, but different names can be harmless, after late rows. Names therefore only select
what to compare. Taking a peer's whole file fails if each replica lacks another window, so the range is written again with each window that only
the peer has. Preferring the window with more samples, if it covered the other's times and extremes,
[spread a loss](../bugs/history/storage-repair-copies-replaced-statistics.md). The peer must have applied at least the log that the own file
reflects, or a disputed summary would return. The requests are those that 0.5.0 already answers.

Statistics that all replicas have lost stay lost.
