# Entropy coding and framing

## The problem

At the link rate that matters, three readings in four are suppressed and a device has about 80 bytes a
second. A suppressed reading must cost a small fraction of a bit, the coder must be right within a second
of a keyframe or a storm front, and per-frame bytes show.

The columns and the method are those of [codec-predictor.md](codec-predictor.md).

## The residual's distribution

The first codec chose adaptive contexts by one running mean per channel, and started them from a geometric
distribution. The final one predicts the magnitude and starts from Student's t.

| Without | spar | barge | normal | high | wide | rest |
| --- | --- | --- | --- | --- | --- | --- |
| (nothing) | 1.492 | 1.199 | 0.528 | 179 | 189 | 990 |
| the mixer (only the 20-sample mean) | 1.505 | 1.236 | 0.535 | 180 | 192 | 997 |
| the lane's shared surprise | 1.498 | 1.219 | 0.530 | 179 | 191 | 990 |
| trust in the prior probabilities | 1.495 | 1.216 | 0.532 | 184 | 190 | 999 |

I expected much more from context mixing. In the prototype I added the filter's leverage, the size of the
prediction, the last residual, the time since the last correction, the previous channel's surprise and a
bias per channel, one at a time. None gained more than the noise. Five or twenty degrees of freedom instead of nine
changed little, because the probabilities adapt anyway. Once the magnitude is roughly right, the bits are in
the prediction.

The mixer does not learn from a suppressed sample in the lowest class. Its gradient there is always
negative, so a parked turbine would drive the bias down without limit.

## One implementation for both directions

Every `code` function takes the value to write and returns the value that both ends share. There is no
separate decoder to drift from the encoder, at the cost of a well-predicted branch per bit. The decoder state
has the same shape: one list of fields, visited to write or to read. A test compares a restored decoder with
the original field by field, after a probability that an experiment added was left out of that list.

## The frame's fixed cost

A frame costs about 19 bits: 16 of checksum and about 3 for the range coder's last byte. Unchanged
parameters, row count, clock and qualities cost one adaptive flag each. At two `high` frames a second that is
22 kbps for the site, 6% of the storm's widened payload. The checksum is coded inside the range code, and the
coder ends with at most one byte.

On the 1 Hz pump trace this cost dominates: its `high` lane has one channel and one row per frame. The codec
needs 6.47 bits per reading there and `delta_zstd`, which has no checksum, 4.66. With 200-row frames, on half
of the devices, it needs 3.30.

## Keeping the bound without tolerance

- With a step of exactly twice the bound, decimal readings often lie on a cell edge, and rounding can put them
  outside both cells. Each would cost a 64-bit escape. The step is 2^-20 short, so the cells overlap.
- `abs(value - reading) <= bound` can hold while `value - bound <= reading` fails. The encoder requires both,
  because guard thresholds are decided on the second form.

## Guard thresholds

A narrower bound near the threshold, or sending such readings exactly, would cost bits without limit as the
reading approaches it. Instead the codec sends the side, with the previous side as context, and both ends clip
the interval. The predictors do not see the clipping. On `rotor_speed` in the 120 s storm, 30 devices, in
bits per reading of that channel, including 0.06 for sending the threshold once:

| Threshold | Nominal | `max_bound` |
| --- | --- | --- |
| 13.2 rpm, rarely reached | 0.07 | 0.08 |
| the channel's median | 0.12 | 0.15 |

## `delta_zstd`

The figure of 3.43 bits on the spar trace appears to be for a whole site. With the trace's three devices a
flush holds 240 bytes: our baseline needs 4.62 bits, and libzstd 1.5.4 at level 19 needs 4.56 on the same
input. With 600 devices ours needs 3.36 over 10 s, and 2.78 over 120 s, when it starts to find other devices'
replays of the same file.
