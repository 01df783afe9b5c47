# Estimating what unsent rows would cost

## The problem

A device must report what its unsent rows would cost at each bound level and when decimated, within 100 to 200 ms of a change.
Its real frames are up to 9 s old, and exist only at one level. All figures are from simulated turbines.

## Options

| Option | Verdict |
| --- | --- |
| Encode on a copy of the encoder, per level | Not built: five times the codec's CPU, plus copies of its state |
| Only the last real frames, as before | Blind for a frame interval. The old allocator's surge and growth rules existed for that |
| A cheap predictor's bits, times a calibrated factor | Not built: the factor, about 0.5, would also halve the gain of a level, which is nearly one bit for a busy channel |
| **A cheap predictor's deviation, calibrated inside the logarithm** | Chosen |

Each sample's deviation is the lesser of its first and second difference, in bounds. A row adds up `log2(1 + deviation)`, read from the
float's exponent and mantissa. A sample at level `l` then costs `0.9 x log2(1 + gain x deviation / 2^l)` bits, the model that had fitted
codec version 1. Each real frame solves it for `gain`. What a gain of 2 cannot explain becomes a fixed size per sample, which covers
timestamps and exact channels. Nothing in it depends on the codec's frame sizes: it was written for version 1, and kept its
constants for version 2.

A decimated frame uses the same model, with the deviation multiplied by the skipped samples, plus 3 bytes per event, and has its own
calibration.

## Errors

Estimates at the request against real frames, summed over 600 turbines per second, in `storm`:

| When | Estimate / real |
| --- | --- |
| Steady, any level | 0.9 to 1.1 |
| The first seconds of a storm | 0.8 for `high`, 0.75 to 0.85 for the others |
| The 5 to 10 s after that, once the predictors have learned | up to 1.1 for `high`, 1.25 for `normal` |
| The first decimated frames | 0.6 to 0.8 |
| A new segment's second frame, at `max_bound` in calm weather | 0.3 to 0.5: learning costs the same at any level |
| White noise, four levels from the calibrated one | 1.4 |

The calibration is as old as the rows of the last frame, so it lags by the backlog. That is why decimation does not start on a
prediction over the whole lag limit; see [overload-allocator.md](overload-allocator.md).

Events were missing at first. With counters not declared, decimated `low` frames cost four times the estimate, and more than
undecimated ones. A lane is since decimated only if that saves bytes.

I expected 2 to 3% of the minimum link rate from a site-wide correction by the ratio of real to estimated frames. Built, it
made things worse; see [overload-stability.md](overload-stability.md), which also changed the initial gains.

## One gain per level

A frame at `max_bound` in calm weather has a few bytes, and solving the model for its gain multiplies the error by 16 at nominal bounds.
Restored lanes cost from 0.4 to 2 times their estimate. Each level has its own gain since: a frame sets that of its level and the wider
ones, and a narrower one's with half the weight per level. That halved the oscillations at 128 and 140 kbps and raised `low` at 140 from
98.99% to 99.56% fresh. The fixed size decays after 30 s without a frame, or a lane that was shed for a burst would never be tried again.
