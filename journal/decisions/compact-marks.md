# Held flags for a third of the bytes

All data is simulated. This replaces the code, but not the meaning, of [the held flags](held-and-disputed.md#what-the-flag-costs).

## The problem

At the storm's peak, 600 turbines spent 14.4 of 218 kbps on held flags: 6.8 in `high`, and 7.6 in the widened lanes
([the table](../measurements/where-bytes-go-on-change.md)). Only about 1% of `high`'s bounded samples are held then.

## Options

The flags of 100 turbines were recorded in `simulate` (seed 11), and coded again offline. Figures are kbps for 600 turbines from 46 to 58 s.

| Exact flags of `high` | Peak | Mean of the run |
| --- | --- | --- |
| As released: has the number changed, and the last two flags | 4.97 | 14.9 |
| The same, with priors, and free beyond two bounds | 3.23 | 14.1 |
| Six classes of the distance between the decoded numbers, and the last flag | 3.01 | 13.9 |
| Four classes, with a memory of 255 samples | 2.83 | 13.8 |
| Six classes and the channel's recent rate of flags, shared by the lane | 2.64 | 14.1 |
| A logistic model of eight inputs | 2.57 | 14.0 |

The codec has four classes, the last flag and the short memory. The last flag gains nothing here, but real setpoints rest for long times.
The two best options need more state and arithmetic on shore for 0.2 kbps.

| Widened lanes | Peak |
| --- | --- |
| As released: one flag per channel and frame for "any is held", and the newest sample's own | 7.6, in the full run |
| Of that, the newest sample's flag alone | 1.03 |
| The same by the distance, shared by the lane | 0.76 |

The flag for "any is held" looked like a fair coin, so a channel at first counted as holding for 10 minutes after a held sample.
[That was undone](#the-holding-timeout).

## What it gains and costs

In the full run the flags fall from 14.4 to 5.0 kbps: 3.8 in `high`, and 1.2 in the others. At nominal bounds in fair weather they
fall by only 6%, because there they are information: a quiet sensor repeats its reading at random.

## The holding timeout

Those figures are with the timeout. It [made a watch undetermined](../bugs/link/link-one-held-sample-flags-ten-minutes.md) in every frame: only 29% of the widened
channels' frames in a storm have a held sample, so it more than tripled the extra flags. Each frame now has its own flag again.

| Code of that flag; 40 turbines, seed 11 | Bits per flag |
| --- | --- |
| As built: shared by the lane, with the priors for the timeout | 0.74 |
| The same with even priors | 0.66 |
| One model per channel, as in 0.5.0 | 0.68 |
| Shared, by the number of the channel's last four flags that were set | 0.61 |

600 turbines have about 8,000 such flags a second at the peak, so by calculation they take 6 kbps. The best code would save 1 of them, and change the format of stored frames.
A timeout that follows each channel's rate of held samples could keep part of the saving, but only by flagging measured samples that 0.5.0 does not.

Whole runs of 600 trained turbines on change, in virtual time, one each:

| Seed, kbps | With the timeout | Without |
| --- | --- | --- |
| 8821, 205 | Minimum; worst lag of `normal` 8.8 s | Minimum; 10.4 s |
| 4011, 205 | Minimum, [in an earlier build](../measurements/where-bytes-go-on-change.md#virtual-time-and-the-worse-runs) | Missed: `normal` complete for 84%, and `low` for 79% |
| 4011 and 7011, 210 | Not run | Minimum, twice |

A first storm on change, seed 5007, meets 215 kbps, and was not run on 210.
So the minimum on change rises by about 5 kbps, to 210. Rows have no held flags, and seed 7011 still meets 200.

## Rejected

- **Flagging the newest widened sample too**, for 0.8 kbps. A condition with `require_measured` would be undetermined for the whole storm.
- **Coarse flags at nominal bounds.** Nothing would ever correct them.
- **Skipping the residual of a held sample.** The distance class takes the same information from the other side, and leaves the predictors alone.

## The capability

If it concerned devices, one offline turbine would hold it back for the whole site, and no device could return to 0.5.0. It is therefore
*offered*: the twins activate it alone, and tell the devices that have listed it. A segment can start before that directive, and lasts for hours, so
a second allocation that changes nothing switches a running segment.
