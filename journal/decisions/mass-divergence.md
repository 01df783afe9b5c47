# Many devices that diverge at once

All data is simulated.

## Problem

With 60 of 600 turbines corrupted at once on 500 kbps, the whole site's `high` lagged by 3.1 s. In virtual time, where `Apply` costs
nothing, the other 540 lag by at most 1.39 s, as in the 10 s before the fault, and the 60 by 2.07 s. So the protocol is sound, and the
pause is CPU time. Each failure rebuilt decoders from the store to rule out the replica's own memory: 50 for every refused block, and
then one for each lane of each diverged device.

## Options

| Option | Verdict |
| --- | --- |
| Rebuild outside `Apply` | Not built. The verdict is part of the entry's result, so the next entry would wait for it. |
| Keep the audited state of every 512 rows in memory | Not built. It shortens a rebuild about tenfold, but doubles the decoders' memory for a rare fault. |
| After a refusal, refuse all blocks for a while | Not built. One device would cost the site a round trip, and the lanes' own rebuilds remain. |
| Trust the decoders for 5 s after one rebuild in vain | Built first. One device's fault then turned a replica's later one into a copy of the site, which `TestDigestDoesNotDependOnOptionsRestartsOrLocalRepairs` refuses. |
| **Trust them after 16 rebuilds in vain within 5 s** | Chosen. A few devices stay below it. At first one large block exceeded it, so one diverged device left every replica without its local repair, and two corrupt replicas then disagreed with each other and the third. A block now counts as at most 4. |

Trust is safe only since replicas compare a digest of each entry's outputs before anything is visible: a replica that rejects what its
peers accept is outvoted. A refused block needs its decoders back, so each is copied before its frame while rebuilds pause.

The price: a replica's own memory fault within those 5 s costs a copy of the site instead of a local repair. If the third replica is
down then, the site is unavailable until it returns.

That run also reported as-of times that moved back. The simulated reader takes a replica's state right after its barrier, and
the API waits for a peer's digest. With the reads of unverified state left out, the same seed had none. What remains is a
stop: if many devices diverge, and two replicas' own decoders are corrupted within the same 5 s, no two replicas agree.
`TestSiteServesWhenManyDevicesAndTwoReplicasDiverge` is its expected failure. A hash of each decoder during the pause would only shorten
the 5 s to one frame, and miss corruption that shows later. A fix has to replay the disputed entries without the limit, as a restart does.

## Figures

`Apply` alone, for 12 refused blocks of 50 `high` frames and their repetition, with segments of 5 minutes, on 8 processors of a machine
with a load above 100: 3.57 and 2.01 s before, and 0.31 s in one run after.

Real processes have not shown the gain yet. Each row is one run of 600 turbines on 500 kbps, with the fault after 90 s. The figures are
the greatest lag of `high` in 10 s. No checked value was wrong.

| Limit | Machine's load | Before the fault | The other 540 | The 60 |
| --- | --- | --- | --- | --- |
| Without | 77 | 1.42 s | 1.65 s | 2.35 s |
| With | 158 | 9.06 s | 10.91 s | 10.41 s |

The second run was overloaded. The first did not reproduce the 3.1 s, perhaps because a rebuild of such young segments is short. Repeat
both on a quiet machine, with the fault after 10 minutes.
