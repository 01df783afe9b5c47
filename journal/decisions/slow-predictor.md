# A predictor for slow lanes

All data is simulated, except SKAB's pump. *Spar* is NREL's simulation, of which every tenth row was taken.

## Problem

Most of a fleet's streams are tags at 1 Hz and slower. The adaptive predictor took 890 of such a stream's 1,470 bytes on a twin:
87 rows of history, and room for a filter whether it had one or not. It was worse than holding on tags of 10 s, because it fits 16
weights to a random walk. A trained model gained nothing (0.981 bits per reading against 0.977 on `tags-200`), and a wide lane had none.

A wide lane has another structure than 80 sensors: hundreds of tags follow a few quantities, such as power. Each chosen input shows
that quantity only to within its bound, so it takes many to average the error out.

## Options

Bits per bounded sample over 15 minutes, with the real range coder. The lanes are `normal` of `tags-200` and `tags-1000`, `low` of
`tags-1000`, `normal` of 200 tags in `storm`, and `normal` of spar. *Plant* is a synthetic lane of constants, set points, spikes, ramps
and machines that switch. Tuning used these, with seeds 1 to 3, so spar and SKAB are not held out.

| Design | 200 | 1000 | low | storm | spar | SKAB | plant |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Hold | 1.716 | 1.226 | 1.723 | 2.497 | 5.807 | 3.232 | 0.570 |
| Adaptive | 1.064 | 0.860 | 1.849 | 1.812 | 3.264 | 2.978 | 0.411 |
| Factors alone | 1.571 | 0.863 | 1.722 | 2.305 | 5.744 | 3.225 | 0.560 |
| Factors, and a filter on fixed own and neighbouring inputs | 1.157 | 0.770 | 1.799 | 1.877 | 4.303 | 3.008 | |
| Factors, and chosen inputs whose weights the device sends, with a diagonal covariance | 1.182 | 0.738 | 1.744 | 1.833 | 3.708 | 3.077 | 0.493 |
| **Factors, and up to 8 chosen inputs with recursive least squares** | 1.073 | 0.740 | 1.727 | 1.763 | 3.366 | 3.013 | 0.431 |

The rejected designs were prototypes, and the first with a filter was tuned less. Sent weights would take 12 bytes per input instead
of 324 per filter. They lost as they had [at 10 Hz](codec-predictor.md): more reviews made them worse, because a regression on
recorded rows does not describe the closed loop with the new weights.

## What each part gains

Each row removes one part from a late prototype.

| Without | 200 | 1000 | low | storm | spar | SKAB | plant |
| --- | --- | --- | --- | --- | --- | --- | --- |
| (nothing) | 1.072 | 0.749 | 1.726 | 1.753 | 3.392 | 3.014 | 0.442 |
| factors | 1.081 | 0.842 | 1.727 | 1.765 | 3.370 | 3.015 | 0.447 |
| a channel's recent excess of variance | 1.098 | 0.760 | 1.725 | 1.909 | 3.394 | 3.005 | 0.456 |
| the lane's | 1.078 | 0.751 | 1.728 | 2.019 | 3.543 | 2.997 | 0.446 |
| own series in a filter's free inputs | 1.091 | 0.760 | 1.725 | 1.772 | 3.413 | 3.034 | 0.453 |
| true readings in the search's target | 1.098 | 0.753 | 1.726 | 1.764 | 3.384 | 3.019 | 0.449 |
| decoded values in it | 1.073 | 0.766 | 1.732 | 1.759 | 3.386 | 3.016 | 0.491 |
| white noise in the model | 1.078 | 0.758 | 1.730 | 1.757 | 3.389 | 3.016 | 0.439 |

## Wrong guesses

- **Loadings should learn fast.** With a prior variance of 0.45, the factors took what filters predict better, and the storm cost 2% to 8% more than
  without factors. With 0.02 they grow only where many channels agree.
- **The search should explain the true readings.** Their difference from the estimate lasts for many scans, so it correlates with any
  slow input, and most tags got a useless filter. The target is now the mean of the true and the decoded change.
- **Longer memory.** Seven lags instead of three gained nothing. The last innovation as an input gained 3% on `high`.
- **A diagonal covariance for the factors** costs 4% on the auxiliary tags, and 16 factors gain nothing.
- **Two factors seemed to fail** on what I took for one common quantity. The channels were the vibrations, which have four. The
  currents, which have one, cost 0.44 bits, as much as their own random walks alone.

## The first two minutes

`TestSlowSiteTakesLittleOfAFreeLink` failed by 1 bit/s, and showed what tuning on 15 minutes had hidden: the first 120 scans of `high` cost
1.36 bits, against 1.03 with the adaptive predictor. I blamed late filters, but earlier and more frequent reviews made it worse. The
changes themselves were the cost, about 45 bits for each channel. With implicit own inputs, a unary distance and fewer changes it is 1.26, and
every longer lane gained 1% to 2% on the tables above. Keeping the covariance across a change lost 1%.

## Cost

A narrow lane has little for factors to find, and eight inputs are fewer than the adaptive predictor's 32: `high` of `tags-200` costs 9% more.
It uses this predictor anyway, for the memory.

| `BenchmarkSlowSites`, three alternating runs on an idle machine | 200 tags, before | After | 1,000 tags, before | After |
| --- | --- | --- | --- | --- |
| Heap, bytes per stream | 1,534 | 1,027 | 1,268 | 776 |
| Snapshot, bytes per stream | 548 | 283 | 471 | 211 |
| `Apply`, ns per reading | 768, 626, 720 | 637, 632, 608 | 619, 477, 464 | 541, 591, 533 |

That is 7e3468c9 against 62affae9. I had expected less state to mean less time, but with warm caches a sample took 152 ns against the
adaptive predictor's 116. Each sample waited for the previous one's effect on the lane's excess, through four divisions and Go's built-in
`min`. Applying that effect only at corrections, and comparing with branches, made it about 113 ns, for 0.3% more bits. Skipping small
updates of the factors, or resting channels, gained nothing.

Of the 1,027 bytes, 395 are the stream's open rollup and about 385 the codec's: 107 for filters, 106 for this predictor's channels and contexts, and the rest
for times, bounds and each lane's other contexts. Packing the filters' symmetric covariances would save 37, and was not built.

## A model

Experts cost the square of the width, and gained nothing at 1 Hz. What a slow segment lacks is its first minutes of learning, so its model
is the predictor's own state after coding a few thousand scans of history. A decoder copies it, and needs the model for that frame only.

| Payload, bits per reading, 4 turbines, 15 minutes | Cold | From 100 turbines' 2 minutes | From 12 turbines' 30 minutes | Model |
| --- | --- | --- | --- | --- |
| `tags-200` | 1.039 | 0.927 | 0.934 | 16 kB |
| `tags-1000` | 0.779 | 0.721 | 0.714 | 52 kB |

I had expected little from decoded values, whose suppressed samples are the former predictor's own output. The choice of inputs and the
loadings carry over all the same. The weight that a segment gives its prior changed the result by under 1% over a factor of 16. A longer
window for the trainer's search, and changes that cost it nothing, gained 3% on `tags-200` with the tuning seed. On the unseen one below that
lost 1%, and gained 2% on `tags-1000`.

## Result

`eval --devices 24 --duration 15m --seed 2041`, with `--training-seed 2141` for a model. Neither seed was used for tuning.

| Payload, bits per reading (against `delta_zstd`) | Before | Cold | With a model |
| --- | --- | --- | --- |
| `tags-200` | 0.961 (0.47) | 0.971 (0.48) | 0.901 (0.45) |
| `tags-1000` | 0.828 (0.58) | 0.756 (0.53) | 0.699 (0.49) |

Cold, `tags-1000` misses the target of 0.5. Of its bytes, 59% are residuals of `normal`, 27% those of `low`, which are random walks, 4% framing, 4% first samples
and 3% later exact ones. A lane that is at `max_bound` from its keyframe on costs 14% more than before on `tags-200`, unless it has a model. On change, the
flags of held samples add a fifth; they are mostly the sensors' noise.
