# The simulated farm and trace replay

## The problem

Every figure of the project is measured on `normal` and `storm`, so they had to be fixed before the codec was
tuned, and calibrated on something that no codec influences. The requirements gave three numbers: 15-20% of hold
predictions break normally, about 70% in a storm, and the storm needs about 20 Mbps at 8 bytes per update. The
model also has to produce 480,000 readings a second beside the whole system on two cores, and a restarted device
has to continue with the readings that the checker expects.

## Options for the model

| Option | Start at any time | Verdict |
| --- | --- | --- |
| Sums of sinusoids, or interpolated value noise, as a pure function of time | free | Not built. Both are deterministic between knots, so a linear predictor would compress them far better than it can compress turbulence. |
| State-space physics, restarted in epochs from a warm-up | bounded | Not built. Azimuth and counters are integrals and never forget their start, so they would jump at each epoch. |
| State-space physics driven by white noise, replayed from 0 | linear | Chosen. |

Sensor noise is seeded anew at each tick, so a skip runs the physics only. `BenchmarkTurbineSource`, on a
shared 32-core amd64 machine under load: a row costs 2.2 µs (28 ns per reading, 0.013 core for the farm) and a
skipped row 0.7 µs. Restarting one device after 60 s costs 0.4 ms, after an hour 25 ms, after a day 0.6 s. The last
is the price of this choice, and only a demo that has run for days pays it.

## Calibration

Bounds were written down once, as an operator would choose them (about 0.2-0.5% of the channel's range), with
noise at 0.1-0.3 of the bound. They were not changed afterwards. Seed 1, 200 turbines:

| Step | `normal` | `storm` peak |
| --- | --- | --- |
| First draft, 76 channels | diverged | diverged |
| Sign of the drivetrain damper corrected; 80 channels; storm turbulence σ = 4.4 m/s | 17.5% | 74.2%, 22.8 Mbps |
| σ = 3.5 m/s | 17.5% | 72.6%, 22.3 Mbps |
| σ = 3.0 m/s | 17.5% | 71.3%, 21.9 Mbps |
| σ = 2.8 m/s (turbulence intensity 13% at 22 m/s); frozen | 17.5% | 70.7%, 21.7 Mbps |

Seeds 0 to 3 with 600 turbines give 17.5-17.6% and 70.5-70.8%. The required 70% and 20 Mbps cannot both be exact:
70% of 480,000 readings at 64 bits is 21.5 Mbps, and 20 Mbps is 65%. We kept the harder one.

- The first draft's damper added torque in phase with the shaft's twist rate, which excites the mode: values reached
  1e48. Its mean break share still looked plausible (39%, with a storm peak of 72%). Per-channel means and ranges
  showed the fault at once, and a test now checks them through four storms.
- The break share saturates. About 16 channels (temperatures, codes, counters) hardly ever break, so 70% needs about
  87% on the others, and a third less turbulence moves the share by only 3.5 points. It changes the entropy much
  more. The three given numbers therefore pin the storm's information content only loosely, and a link rate measured
  on this model should be read next to those of the public traces.
- The contrast needs a very calm `normal`: σ = 0.3 m/s at 8 m/s. Loads scale with speed times σ, so they grow 25-fold.
- A first guess for the test's rotor speed limit, 14 rpm, was wrong: the front overspeeds some rotors to just above
  it before the pitch catches up. The model was left alone, and the test checks for divergence at 16 rpm.

The model was frozen before any codec result on it had been seen. `TestNormalAndStormAreFrozen` pins the hashes.
Only the link rate of `overload` was checked against the codec later: the first adaptive codec peaked at 296 kbps for
100 turbines, so 1,780 kbps for 600, five times the 350 kbps that it had then. It became 260 kbps when
the peak fell to 1,360 kbps.

`Workload.GetNoiseSigmas` gives the sensor noise. It is below the quantization step, so it is a weak floor: most of the
storm's entropy is the white noise that drives turbulence and buffeting.

## Trace replay

600 devices replay three 4 MB files in several processes. Parsing the text takes 0.84 s, so parsing it per device
would cost 170 s of CPU per pass, and holding it in memory would not be bounded. The text is converted once to
fixed-size rows, which each device reads in 16 kB pages with `pread`. Another process opens the copy in 2.4 ms, and a
reading costs 26-29 ns, including the hold check of `MeasureHold`. A memory map was not tried: it would count the
trace in each process's resident size and limit traces on 32-bit ARM.

A run can outlast a file. Wrapping around would put a step into every channel, so files play forward and backward.
A reversal is still a kink, and backward play is not causal physics, so `eval` on a trace's own devices is the fair
codec figure. As a check of the reader: it finds 75.4% of hold predictions broken on `nrel5mw-spar-turbulent`, where
an earlier, separate analysis found 75%.

## The link emulator

Sleeping for each packet's transmission time would add every timer's lateness to the rate. The bottleneck instead
computes departures from arrival times, and timers only deliver. On loopback, with a load average of 9 on 32 cores,
1000-byte packets, 4000 kbps and 300 ms:

| Offered | Delivered | Delay: minimum, median, p99 | Exact |
| --- | --- | --- | --- |
| 1600 kbps | 1600 kbps | 302.2, 303.0, 305.4 ms | 302 ms |
| 8000 kbps | 4000 kbps | median 900.0, p99 903.5 ms | 900 ms with a full queue |

Jitter keeps packet order, as one radio hop does. Reordering is a separate setting, so that a test can tell which of
the two broke something.

## The resulting model

Turbulent wind drives the rotor and its control, which drive the structure, the grid currents and the temperatures.
Sensor noise is 0.1 to 0.3 of the bound; 2% of the turbines have five times that, and 3% are parked.
