# Surviving on 64 kbps

All data is simulated: 600 turbines in `storm-failover`, with a model from 48 turbines of another seed. Changes were chosen on seeds 11
to 15, by single runs in virtual time. The criterion allows a mean of 120 ms of staleness for `high`, and 1,200 ms for the others.

## Where the bits were

64 kbps carries 52 kbps of frames. Before, seed 11 was stale for 286, 8,450 and 14,613 ms.

| Moment | Demand |
| --- | --- |
| The storm's front | `high` alone took 52 kbps: values 38, events 4.5, times 3.2, changes of the step 2.1. The others were shed. |
| The start | 94 kB: control messages 37, first frames of `normal` and `low` 40, and of `high` 17. A third of those frames were values. |

Site-wide rounds, the plan of [the earlier attempt](survival-rate.md), address neither. With rows, handles and times are under 4 kbps.

## A network for decimated scans

Decimated scans are 0.7 to 9 s apart. What is left to predict across that time is not linear: saturations, products, the controller's
regimes. The decimated expert was one linear filter. The forecaster is a network with a trunk and a hidden layer of 64 units, to which
each sample of the scan adds, and it predicts the value as well as the residual's size. It trains in closed loop on drawn intervals.

Bits per frame on 100 other turbines, at fixed intervals of 0.7 s for `high` and 7 s for the others:

| | Fair weather, 20 to 40 s | Front, 45 to 50 s | Plateau, 55 to 60 s |
| --- | --- | --- | --- |
| `high`: adaptive; linear expert; forecaster | 3.6; 4.5; 1.7 | 60.4; 45.8; 19.2 | 32.2; 25.0; 18.9 |
| `normal` | 22.8; 18.2; 7.0 | 245; 107; 48.6 | 122; 57.4; 43.2 |
| `low` | 4.2; 6.3; 2.0 | 48.4; 55.6; 15.7 | 35.7; 36.9; 15.3 |

Every turbine of this generator meets the same front, so a real site should expect less at the front. The adaptive predictor still
competes for every frame.

| Variation; `high` and `normal` at the front | Bits |
| --- | --- |
| Rate 0.002, least deviation 0.25 steps, 4 s of training per lane | 19.6; 52.0 |
| Rate 0.005; 0.01 | 19.4; 49.7 and 20.4; 53.0 |
| Least deviation 0.12; 0.45 with rate 0.005, chosen | 20.1; 54.5 and 19.0; 48.7 |
| A third of the training; 3.3 times as much | 21.9; 62.8 and 18.1; 45.5 |
| Weights of 7 bits instead of 9, chosen | 19.2; 48.6 |

A lane now tries the forecaster from its first decimated frame on. Earning the usual threshold took `low` half a minute: 20.8 bits
instead of 2.2 in fair weather. A model from very little effort gets no forecaster, whose weights had delayed its download past a test's end.

## The start

| Change | Gain |
| --- | --- |
| No extents with a decimated first frame. It has each channel's first sample, which the ledger already used as the limit. | About 29 kB |
| A frame before the first row states the time, the clock error and the model's hash. | First frames of `high`: 225 bits to about 100, with the forecaster |
| Priors for counts, times, allocations and exact channels | To about 75 |
| An empty lane is bound again at a new gateway | 164 ms in seed 12, at 600 ms |

My first version named the model when it arrived. That is just before the first rows, so it only moved the bytes. The directive has
the hash minutes earlier. These gains need lanes that are ready before their first rows. A device that restarts into a running source pays
for the time and the hash in its keyframe, as before.

That was tuned on an idle link, as in `simulate`. `bench` writes rows 0.5 s after the last registration, and failed at 64 kbps on real processes:
devices took their queued empty frames for a stalled gateway, and switched. Such a frame no longer counts as late.
Three more changes brought that start within the criterion (the others stale for 0.1 and
0.7 s in seeds 11 and 12), and were dropped, each for a failure that I did not trace:

| Change | Failure |
| --- | --- |
| A schema overtakes the queued registrations, which are refused without it and sent again (30 kB) | Seed 3 of the test of shared checksums counts 2 divergences instead of 3, with no wrong value |
| The other lanes' empty frames wait until `high`'s keyframe is saved | After a recovery in a fade, shore rejects up to 1,610 frames instead of 140 |
| A new spool sends no checkpoint before its first row, nor while `high` is decimated | Dense seed 86000077 has a hole without a gap. A deep fade causes a switch. |

## The allocator

| Change | Evidence |
| --- | --- |
| A widened `high` is decimated until the others keep half of their interval as a buffer | 600 ms, seed 11: the others are stale for 946 ms with a quarter, and 545 with a half |
| The link measures what handles cost | On change, devices write at different phases, so a block's handles are scattered and take 5 bits each, 6 kbps in all. Unaware of that, the allocator left `high` nominal and the others stale for 2,063 ms. Now 0. |
| Parity stays beside copies, and `high`'s size error counts for its rate (measured together) | 600 ms, seeds 12, 13 and 15: `high` was stale for 528, 466 and 252 ms, and now for 0. The losses differ between such runs. |
| Parity no longer yields to the other lanes | After a cut at the storm's peak, `high` was stale for 700 ms more, once the first 5 s were over |

## Figures

These began on an idle link. [A later entry](real-process-rates.md) makes both harnesses start alike.

[Performance](../../docs/performance.md#link-rates) has those in virtual time. Most ran before the three changes of the start were dropped. The final build
repeated survival on 64 kbps (seed 4014) and the minimum on 195 (seed 4013). The runs at 600 ms used an edited scenario.

These are single runs of `bench` on a shared machine, without the drain, so history is unchecked. No live value was wrong.

| kbps | Build and start | `high` fresh | Others fresh | Result |
| --- | --- | --- | --- | --- |
| 64 | Final, with `--start-time`. Simulated devices wrote up to 1.6 s late. | 98.6% | 99.9% | Missed, not traced |
| 72 | With the schema first | 99.99% | 95.6% | Missed |
| 80 | Final | 99.94% | 94.1% | Missed |
| 80 | With the schema first, and the checkpoint postponed | 99.95% | 100% | Survival |
| 195 | With the schema first, on a saturated machine | 99.97% | 100% | Minimum missed: the others were complete for 84% |

## What is left

- Two losses within one parity's blocks cost 200 to 400 ms, so at 600 ms about one run in four must miss the criterion by chance. A second
  parity would not fit at the front.
- Requesting `high` in a fixed order would save the 5 bits per handle. It gives up the lock on each device's phase, which is worth 50 ms
  of the time for a repair. Not built.
- After a cut at the peak, 95 kB of encoded frames keep `normal` and `low` stale for 30 s. New segments would take about 70 kB, by
  calculation, so abandoning them was not built.
- A cold site's start is limited by 50 kB of bindings and empty keyframes, which are still queued when its rows begin.
