# Expired channel lists

A device kept every channel list for ever, so after 1,048,576 channels in all, or 1,049 edits of 1,000 channels, it could get no
further one. The options were compared by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| Do not count a list beyond retention | That removes the only bound on a twin's memory. |
| Delete it with its rows | Retention is local, so replicas would differ in which registration they refuse. |
| Move it to the store | Each read would load up to 65,536 lists. |
| Delete it by the committed retention, always | Former channels would become unknown streams, and every edit would invalidate rebuilt rollups, for a limit that few devices reach. |
| **Delete it by the committed retention, at the limit** | |

Three things had blocked deletion.

| Obstacle | Answer |
| --- | --- |
| Rollups name a list by index. | An expired list leaves a vacant index, which the next list takes. Its live rollups are beyond the horizon. |
| A rebuilt rollup names the first list with an equal definition, which can be the expired one. | The number of expired lists is in the fingerprint, so the next read rebuilds it. |
| A replica with a longer retention still has spans and announcements of the list. | Its horizon passes the list's last use, which the plan allows. |

A list of which the ledger has missing rows stays. The ledger's capacities bound those.
