# The trained predictor

## The problem

At the storm's peak the adaptive predictor is still learning: `high` needs 178 kbps from 46 to 56 s and 146 afterwards, and 600
turbines each learn the same structure at the worst time. A widened lane hardly learns at all, because it sees one correction in
thirty samples.

Unless a table says otherwise, figures are kbps for 600 turbines from 46 to 56 s of the simulated storm, without checksums: seed
301, 100 turbines, widened at 44 s. *high* is nominal in frames of 8 scans, *wide* is `normal` plus `low` at `max_bound` in frames
of 60, and *nominal* is those two at their nominal bounds in frames of 40. The model is trained on 120 turbines of seed 7, as the
cold codec decodes them. All tuning used these seeds and the spar trace. Differences below 1 kbps are noise.

## What each part gains

| Design | high | wide | nominal | Spar, second halves, bits per row: high; wide; nominal |
| --- | --- | --- | --- | --- |
| Adaptive predictor | 178 | 203 | 1,047 | 17.0; 22.3; 104.3 |
| Model alone | 134 | 121 | 823 | |
| With look-ahead only | 134 | 97 | 823 | 16.9; 11.0; 89.2 |
| With the dependence on `high` only | 134 | 77 | 723 | 16.9; 10.1; 81.2 |
| **With both** | **134** | **58** | **723** | **16.9; 9.2; 81.2** |
| The same with one regime | 152 | 65 | 764 | |
| The same, trained on true readings | 131 | 59 | 723 | |

[codec-reference.md](codec-reference.md) is about the dependence on `high`, and [codec-switching.md](codec-switching.md) about the
choice between the predictors.

## The filter

A vector autoregression predicts a scan's changes from the levels, the deviations and 3 to 10 earlier changes of all channels. Each
correction then adds a fixed gain vector to all of those, for every channel. A suppressed sample adds nothing, so a widened lane
decodes with one matrix product per scan.

I did not compute the gains from a Kalman recursion. The best gain is the one that leaves the filter's error uncorrelated with the
innovation, and the trainer knows that error, so it regresses one on the other while it runs the real coder. That needs no model of
the quantizer, and stays right when look-ahead changes what a symbol means. Three more gain rows let a correction anticipate later
innovations, which gained 1.4 kbps.

**That loop can diverge.** One training run in six gave `normal` 1.14 bits per reading instead of 1.02. Gains that suit a calm regime's
rare corrections were unstable in one episode in which every channel needed them. Its residuals grew to thousands of steps, and
the regression never recovered. The trainer discards an episode that is twice as bad as holding each value, and shrinks the gains by
5% towards plain DPCM, which is always stable. Six training seeds then gave 0.899 to 0.907 bits overall.

## Regimes instead of a nonlinear correction

I expected a network to correct the linear prediction of `high`. It had 64 hidden units, and saw the levels, the changes and every
earlier sample of the scan (landed in 8d7dae3, removed in 8474571).

| `high` | With the correction | Without |
| --- | --- | --- |
| 1 regime | 153.0 | |
| 3 regimes | 142.2 | 139.7 |
| 8 regimes, 300 training turbines | 135.0 | 135.7 |
| 12; 20 regimes | | 134.1; 134.3 |

In fair weather it made things worse, 35 against 29 kbps. My guess is that it learned the artefacts of decoded history. Separate linear
models were what mattered: pitch leaves its stop and hits its rate limit, and the gains depend on the signal's size. Regimes start as
clusters of activity, and windows of 64 scans then move to the regime that predicts them best. Windows of 16 or 8 scans were no better.
The other lanes gain 0.5 kbps wide and 2% nominal from more than two regimes, for twice the model's size.

The network remains for the residuals' magnitudes, with 16 units; 8 cost 1 to 2 kbps wide, and 32 gained under 1. Coding the least
certain channel first gained 1.5 kbps in `high`.

## Look-ahead

In a widened expert, the residual 1 decodes to 0.625 steps instead of 1, so the encoder may correct a channel that is still within its
bound. A beam search scores each path by its bits plus a Huber loss on its forecast for six scans. The filter is linear, so a candidate
costs one pass over a precomputed response. The plan is only advice: the coder checks every residual against its reading.

| Paths | wide | Encoding a widened `normal` lane, ns per reading, on a loaded machine |
| --- | --- | --- |
| No overlap | 77 | 690 |
| 4 | 63 | 1,360 |
| 32 | 58 | 3,300 |

From 56 to 76 s, `normal` needed 40.2 without overlap, and with an overlap of 0.25 steps 42.5 with one path, 37.2 with 4, 35.4 with 16 and
34.0 with 64. **One path is worse than no overlap.** That decided against look-ahead for the adaptive predictor. Its weights change with
every sample, so it cannot have precomputed responses, and each path would need its own covariances. A choice per sample is all that it
could afford, and that loses. That was wrong: see [codec-cold-look-ahead.md](codec-cold-look-ahead.md).

Horizons of 4 to 12 scans, half or twice the loss weight, and overlaps from 0.25 to 0.5 all moved the result by 1 kbps or less. In `high`,
overlaps from 0.06 to 0.375, on all channels or only on quiet ones, gained nothing at the peak and at most 1 kbps later.

## What limits it

`high` is 70% of the trained peak, at 2.2 bits per bounded sample. Twenty regimes, 300 turbines, 16 times the effort and look-ahead each
leave it at 133 to 134. Training on true readings would gain 3 kbps, but shore has only decoded ones. The rest appears to be the
simulated turbulence. So the payload at the peak is 192 kbps before checksums and headers, and a link of 190 kbps is out of this
design's reach.

The nominal payload is 857. A prototype reached 739. I did not find the whole difference. `low` costs 178 of ours and mostly follows
channels of `normal`, but it could refer to `normal` only by waiting for that lane's frames, which would use up its lag limit.
[codec-entropy-floor.md](../measurements/codec-entropy-floor.md) has the floor, the prototype's difference, and later gains.

## Training

| Data and effort | One core, s | high | wide | nominal |
| --- | --- | --- | --- | --- |
| 3 turbines, 0.1 | 2 | 163 | 87 | 883 |
| 60 turbines, 0.25 | 6 | 136 | 59 | 727 |
| 120 turbines, 1 | 13 | 134 | 58 | 723 |
| 300 turbines, 16 | 111 | 134 | 60 | 715 |

The model has 0.87 MB. Weights are rounded to 14 bits in the autoregression and 9 elsewhere, relative to their row.

On the recordings, trained on the first halves, the tower's `normal` lane falls from 28.0 to 24.9 bits per row nominal and from 7.5 to
4.1 wide. The pump gains nothing. The barge's first halves are steady and its second ones a shutdown, so its model is never used.

## On seeds that were not used for tuning

`eval --workload storm --devices 100 --widen-at 44s --high-interval 800ms --normal-interval 6s --low-interval 6s`, with seeds 302 to 304
and training seeds 22 to 24. Rates are the busiest 10 s, scaled to 600 turbines, and include 15 kbps of checksums.

| | `high` nominal, the others at `max_bound` | All nominal | Bits per reading |
| --- | --- | --- | --- |
| Cold | 395, 395, 391 | 1,226, 1,228, 1,228 | 1.177, 1.173, 1.171 |
| Trained | 213, 214, 212 | 900, 899, 899 | 0.923, 0.918, 0.919 |

Without a model, version 2 needs what version 1 did. The spar trace was used for tuning; its second halves need 1.568 bits cold and 1.288
with a model of the first ones.
