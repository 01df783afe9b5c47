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
| **Trust them after 16 rebuilds in vain within 5 s** | Chosen. A few devices with unshared frames stay below it, and one large block exceeds it. |

Trust is safe only since replicas compare a digest of each entry's outputs before anything is visible: a replica that rejects what its
peers accept is outvoted. A refused block needs its decoders back, so each is copied before its frame while rebuilds pause.

The price: a replica's own memory fault within those 5 s costs a copy of the site instead of a local repair. If the third replica is
down then, the site is unavailable until it returns.

## Figures

`Apply` alone, for 12 refused blocks of 50 `high` frames and their repetition, with segments of 5 minutes, on 8 processors of a machine
with a load above 100: 3.57 and 2.01 s before, and 0.31 s in one run after.

The run on real processes says nothing yet. With 600 turbines on 500 kbps and a load of 158, `high` lagged by 9.1 s before the fault, and
by 10.9 s after it. No checked value was wrong. Repeat `twinsync bench --workload mass-divergence --link-kbps 500` on a quiet machine.
