# On a narrow link, `normal` and `low` were never repaired, or shed without need

**Found by:** the work on [parity](parity-starves-narrow-link.md), which left `low` fresh for only 78 to 96% of the time. It has no reproduction of its own.

**Symptom:** On 16 to 28 kbps, lanes lagged by up to two minutes while nothing was shed and new frames of their class were sent.

**Causes and fixes:** The figures are `low`'s mean freshness with model devices, in four or six seeds.

| Cause | Fix | Devices, kbps | Before | After |
| --- | --- | --- | --- | --- |
| Other repairs wait while `high` has waited 150 ms. Below 30 kbps a packet takes longer, so that always held. New blocks fit behind `high`, and a repair does not. | A repair that newer blocks have overtaken for 2 s takes a packet, in turn with them. | 120, 16; 150, 20 | 88.4; 84.8% | 100; 100% |
| Half of `high`'s rate was reserved for the parity of two packets, which is as long as the longer one. | The share rises evenly with the packet's time. | 150, 28; 150, 32 | 95.8; 75.7% | 100; 96.1% |
| `high`'s interval was shortened without counting that parity repeats the extra frames. Lanes stayed shed for it. | It counts, below about 50 kbps. | 150, 16; 200, 20 | 90.7; 24.9% | 100; 99.98% |

Letting the repair precede a whole packet of `high` too gained little, and cost `high` up to 0.7 points. Not shortening `high`'s interval while lanes are shed gave 100 and 57% in the last row.

The figures are for a wait of 1 s. With 2 s, `low`'s mean in eight settings is within 0.7 points of that. 1 s failed `TestSiteLearnsItsFirstStormOnAFullLink`, and 0.5, 2 and 3 s pass: whether the leader's death there
widens the training sources for a moment depends on the timing.

**Tests:** `TestNarrowLinkKeepsNormalAndLowFresh` and `TestParityOfANarrowLinkLeavesNormalFresh`.

**Cost:** Such a repair delays `high` by one packet. Its mean freshness changed by at most 0.03 points, except with 120 devices that need all of 16 kbps, where it fell from 99.99 to 99.3%.
