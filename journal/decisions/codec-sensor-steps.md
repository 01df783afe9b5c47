# Sensors that are coarser than their bounds

## Problem

On the SKAB pump recording the codec lost to `delta_zstd_large_flush`, at 3.54 bits per reading against 2.86. `eval`'s ranking showed
why: `Pressure` cost 6.1 bits a sample, as much as a noisy voltage, although it takes only a few values. They are 0.328 bar apart,
which is 25 quantizer steps. zstd finds such repeats, while a residual model assumes a continuous error.

## Options

| Option | Verdict |
| --- | --- |
| Tell the user to widen the bound | The bound is the user's promise, and the value would be reported as less exact than it is. |
| A dictionary of recent values | Not built. It gives up prediction, which a coarse sensor on a moving signal still needs. |
| A quantizer on the sensor's grid, inside each predictor | Not built. Both predictors and their look-ahead would each need it. |
| Give the predictors a bound of half a step, and round their values to the grid (chosen) | It wraps both, unchanged. The device sends a step and a phase, about 50 bits, after 12 changes that fit, and withdraws them before any frame with a reading off the grid. |

## Results

`twinsync eval --no-baselines`, bits per reading, cold. The pump was used for tuning, and is the only recording here with such a sensor.

| Readings | Without grids | With |
| --- | --- | --- |
| Pump | 3.536 | 2.969 |
| Barge, simulated by NREL | 1.169 | 1.171 |
| `storm`, 30 simulated turbines, seeds 2011; 2012 | 1.141; 1.147 | 1.141; 1.147 |
| `normal`, seed 2012 | 0.504 | 0.504 |

The first version cost the simulated storm 0.6%. It took the rotor's azimuth, which rises by equal steps, for a coarse sensor, and the wide
cells then blurred a signal that the filter had predicted almost exactly. A sensor returns to values that it has had, and a ramp does not,
so the search now requires a repeat.

## What is left

The pump still misses the baseline by 4%. With frames of 30 s, about as long as the baseline's flushes, it costs 2.63 bits, so the rest is
the price of being live: 0.34 bits per reading for the lengths, ends and row counts of frames with one to four rows. The baseline also
sends no times and no checksums. Two things were not tried:

- Prefix codes for `normal` and `low`, as `high` has. They would save about 4 bits a frame, or 0.25 per reading here (estimated), but
  shore would have to decode every block in sequence.
- Sensors that hold each value for several scans. None of the recordings here has one.
