# The runs behind the second release's figures

[docs/performance.md](../../docs/performance.md) has the figures and their commands. All turbine data is simulated, and seeds from
2001 on were used for nothing else.

## Builds

| Figures | Build | What changed afterwards |
| --- | --- | --- |
| Link rates on one machine, real and virtual, except `high` nominal and `long-storm`; `outage` with 2 subscribers; the payload of `normal` and the trained `storm` | d178d24 | Two fixes of late alarms |
| 3,000 turbines | cfbe118 | Nothing |
| All others | de11ebf | Those, a data race and a step of time in alarms, two fixes of pending gaps, and the [detour of repairs](../decisions/link-repair.md#a-repair-that-went-to-the-dead-leader) |
| First release; prototype | da0133f; cf9f703 | |

The first release's draws ran in a build of it with this release's workloads.

## The search, from end to end

`bench --find-min-link` took 35 to 45 minutes on 8 cores at de11ebf. It reported, as survival, minimum and nominal:

| Seed | Trained | Cold | da0133f |
| --- | --- | --- | --- |
| 2011 | Ended by a port that was in use | 111, 340, 1,016 | 369, 1,097 |
| 2012 | 95, 196, 758 | 107, 338, 1,048 | 380, 1,086 |
| 2013 | 133, 200, 786 | 120, 341, 1,025 | 365, 1,085 |

Both faults that it showed are fixed. These machines' ephemeral ports start at 16384, inside the range that the demo drew from.
The survival rates of seed 2013 came from a repair that went to the dead leader: 131 kbps trained, and 112 and 117 cold, pass with
that fix. The search ignores a pass below a failure, so one such rate sets its answer.

Of 80 rates from 105 to 1,085 kbps (cold, seed 2011), only 118 failed a criterion that a lower one met, for that reason. The 25
from 115 to 233 were run again with the fix, and none did. One exception is undiagnosed: trained seed 2013 survives 89 kbps, but not 92.

## What limits the misses

| Figure | Limit |
| --- | --- |
| Minimum, trained: 194 to 200 against 190 | The peak payload is about 185 kbps, of which 70 is turbulence at its entropy ([codec-entropy-floor.md](codec-entropy-floor.md)). Coding `low` together with `normal` would save 7, and is not built. On 8 cores the devices also have [half the look-ahead](bench-harness.md#look-ahead-on-a-shared-machine). |
| Nominal, trained: 775 against 700 | The same change would save about 75. |
| Minimum, cold: 338 against 320 | The adaptive filters cannot learn `high` as an input within one storm ([codec-cold-look-ahead.md](../decisions/codec-cold-look-ahead.md)). |
| `storm-fade`, and a drop of the rate | The round trip, and `high`'s repairs going first ([link-capacity.md](../decisions/link-capacity.md#what-is-out-of-reach)). |
| Point reads | A read waits for the entry that is being decoded, which takes twice as long as with the first codec ([read-latency.md](read-latency.md)). |
| Fleets | A busy node's garbage collection ([fleet-stalls.md](fleet-stalls.md)). The same fleet had 493 to 540 ms an hour earlier, on other machines. In these runs the hypervisor took up to 76 CPU seconds from a twin. |

## Seeds and long runs

| Run | Result |
| --- | --- |
| 10,020 seeds at de11ebf | 4 failed, all by the checker's errors about refused and provisional rows. |
| 10,020 others at d178d24 | 3 failed. Two were faults of late alarms after a wipe and a rollback ([alarms.md](../decisions/alarms.md)), and pass since 0e6164b. |
| The third, `TestRandomFaultsUnderDecimation/5020761` | Open. In a new epoch, a restarted device's first live frame follows samples that only a replaced segment brought, so its pending run has no start. Until backfill begins, the hole is a `no_data` gap, which starts 100 ms after the last sample, and a reading came after 99. |
| 2 hours and 143 faults at 35d1448 | No violation in 6.8 billion live and 3.5 billion stored values. The twins' memory did not grow. |
| Four times 30 minutes at de11ebf | No violation. |

A sweep takes about 20 minutes on 24 cores.

## Tests that failed rarely

The tests had passed many times when one hung in CI. Running every package about 35 times, six at once on four cores, then showed:

| Test | Cause |
| --- | --- |
| Alarm events across a failover | It removed every buffer that the watcher could resume from, and waited without a timeout. |
| Windows carry bounds | It used the time of day, and so sometimes crossed the edge of a window. |
| The shortest arc | A product fault: two opposite directions had a mean in some orders. |
| A source's node | Another package's test took a port between its reservation and its use. |

Under load a browser test also read a plot before it existed. The memory cap of the flood test counted 400 to 500 MB of threads'
untouched stacks in a build with cgo, which a release does not have.
The test of rows that a spool cannot refill wrote its second batch before the first was acknowledged, and failed 8 of 24 runs under
load. With that wait it passed 24 of 24.
