# How far the payload is from its floor

## The problem

The trained peak was 192 kbps before checksums and headers, and the target for the whole link was 190. It was not known how
much of that any codec must send, nor why a prototype needed 739 kbps at nominal bounds where this codec needed 857.

Unless a table says otherwise, figures are kbps for 600 simulated turbines from 46 to 56 s of the storm, without checksums,
and in brackets from 56 to 64 s: seed 301, 30 to 100 turbines, trained on seed 7, with the frames of
[codec-trained-model.md](../decisions/codec-trained-model.md) at a different phase on each turbine. Differences below 0.5 kbps are noise.

## The floor of `high`

With an eighth of the bounds the quantizer's noise hardly matters, so that cost less 3 bits per sample estimates the entropy
rate against the nominal step. That is Shannon's lower bound for a maximum error, as far as the model finds the entropy.

| Channels | Lower bound | Coded, before this work |
| --- | --- | --- |
| Wind speed and both tower accelerations | 69.9 | 69.4 |
| Rotor speed, generator speed, torque and power | 17.1 | 35.7 |
| Three pitch angles | 6.2 | 23.1 |
| Exact channels, selection, termination | | 5.2 |

More than half of the lane is turbulence that is already coded at its entropy. The other channels have innovations of 0.2 to 1.5
steps. The bound is not tight there, since two of them contribute a negative term: the quantizer's noise in the past hides
the signal, and that is what they pay for.

## What the prototype did differently

It probably treated "the other lanes" as one. With `low`'s bounded channels moved into `normal`, the same code needs about 640 instead of 715
kbps at nominal bounds, and about 48 instead of 55 at `max_bound`. Motor currents follow from pitch rates and torsion, and the yaw gear's
torque from the tower's yaw moment.

That is the largest gain left, and it is not built. A `low` frame may refer only to acknowledged scans, and those of `normal` are up to
9 s old on a full link. Both lanes would have to be encoded together and arrive in order, and each stored `low` frame would
carry 46 channels of levels.

## Training without the quantizer's noise

A model that was trained on true readings was 3 kbps better in `high`. History has only decoded values, but their noise has a known
variance. For Gaussian values, the expected noise is that variance times the precision matrix times the values, and one more regression
per regime, on the changes around a scan, gives that product.

| Trained on | `high` | `normal`, nominal | `normal`, `max_bound` | Spar, second halves, `normal` nominal, bits per row |
| --- | --- | --- | --- | --- |
| Decoded history | 133.7 (126.7) | 555 (530) | 40.1 (37.6) | 76.6 |
| True readings | 130.9 (123.0) | 552 (534) | 40.9 (39.2) | |
| **History less its expected noise** | **130.8 (123.2)** | **539 (520)** | **39.5 (36.6)** | **73.1** |

Variances from 0.04 to 0.083, 4 to 10 lags and a second pass all gave the same within 0.8 kbps. The recorded tower gains nothing.

## What else gained

| Change | Gain |
| --- | --- |
| A loss of 0.75 corrections per squared step in the look-ahead, instead of 1.6 bits | About 1 widened. A fixed 4.5 bits gained as much, but cost a busy test signal 9%. |
| 32 paths in training instead of 4 | About 1 widened, for more training time |
| An expert is named by its rank, so a new level or reference needs no selection | 0.7 widened |
| A lane names its model before it uses it | 64 bits per lane at the worst moment: 5 kbps of `low` from 45 to 50 s in `simulate` |
| Jumps in steps, and a previous size per channel | 0.4 |
| 12 regimes of `high` instead of 8 | 0.4 |

The peak fell from 192 to about 185 (180 to 174).

## What failed

- **A network that shifts the prediction**, again, this time with gated units, 32 to 64 of them, 12 to 20 passes and
  strong weight decay. With 8 regimes `high` needed 135 (125) instead of 134 (126), and more in fair weather; with one regime 147. At nominal
  bounds `normal` gained 2% late in the storm and `low` lost 10% early. With little decay it learned the wind's noise. I had blamed the
  first attempt's short training, and was wrong: true readings did not help it either.
- **The trainer's other settings.** Twice the hidden units, three times the samples, more lags, shorter windows, more
  reassignments and other rates each moved a lane by 0.6 kbps or less. A ridge of a third gained 0.6 in `high`, but recovered more slowly
  from unstable gains. A third regime gains 4 kbps at nominal bounds for a third more model.
- **A dead zone in the look-ahead's loss** was no better than a larger weight. 64 paths gain 1 kbps for twice the time.
- **Following a counter's phase** with a fractional period gained 0.2 of 3.8 kbps, because the simulated power fluctuates.
- **Stricter tests for a jump** gained 2% of nominal `normal` at the front, and cost the widened spar trace 10%. A threshold of 10 steps misses
  the azimuth's wrap, and a widened lane then needs 96 kbps instead of 38, or the adaptive predictor.
- **Independent random timestamps** cost 0.35 bits above their entropy. A longer mean of the offsets gained 0.01, finer bins 0.004,
  and every other rule for the scan's reference time lost 0.02 to 0.2.
