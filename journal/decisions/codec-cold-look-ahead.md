# Look-ahead without a model

## The problem

A cold site needed 377 kbps at the storm's peak, as with codec version 1, and 197 of them in the widened lanes. Look-ahead had
saved a trained model a fifth there. Figures are as in [codec-entropy-floor.md](../measurements/codec-entropy-floor.md); *wide* is the `normal` lane.

## Planning against weights that change

[codec-trained-model.md](codec-trained-model.md) dismissed this, because the filters learn from every sample. But a plan is only advice,
so it can assume that the weights stay as they are, and be renewed every few scans. The responses of all channels to all others then take
one vectorized pass over the filters, and the search is the trained predictor's.

| Design | wide |
| --- | --- |
| No overlap | 150.6 (128.7) |
| A search per channel at each sample, with the other channels' true changes as inputs | 152.0 (129.4) |
| One search over the lane, renewed after 8 scans | 149.2 (122.0) |
| After 4; 2; 1 | 146.0 (121.1); 142.9 (118.2); 142.2 (118.3) |

I expected the search per channel to win, since 8 paths for each channel are far more than 32 for all. It gained 3 to 6% only with the
choice of inputs turned off. An early correction disturbs every channel that has it as an input, and only a joint search sees that.

The plan is renewed after 3 scans. With 2; 4; 8; 32 paths, wide needs 155 (129); 150 (122); 148 (119); 144 (115), so fewer than 4 get no
overlap. Encoding a widened lane takes about 4 µs per reading, 0.3% of a core for one turbine. On the traces, in bits per row of widened `normal`:

| | Spar | Barge | Tower, recorded | Pump, recorded |
| --- | --- | --- | --- | --- |
| Without | 22.4 | 35.3 | 7.4 | 8.4 |
| With | 21.3 | 34.4 | 6.9 | 8.4 |

The pump first lost 6% in frames of 6 scans, hence the least frame length, and the limit on a channel's mean residual. A synthetic lane of
four busy resonators and an angle still loses 2 to 5%.

## Inputs that a filter starts with

Which inputs the device chooses during the storm makes no difference to a widened lane: stopping at the front gave 149.9. In `high` it paid 7 kbps to
name them, seconds late. A sweep of 24 constants of the selector and the filter, each halved and doubled, found nothing above 2%.

So a new filter gets inputs without being told. Its weights need about 30 scans, which is less than finding the inputs does.

| Initial inputs | `high` | `normal`, nominal | `low`, nominal |
| --- | --- | --- | --- |
| None | 177 (153) | 818 (749) | 233 (217) |
| All other channels' last two changes, in lanes of up to 12 | 172 (148) | | |
| Two preceding channels' last change | 169 (151) | 805 (739) | 234 (218) |
| **Four preceding channels' last two changes** | **167 (148)** | **794 (721)** | **238 (217)** |

That relies on channel lists that keep related sensors together. The four traces move by under 1%, either way. Decoding takes a quarter
longer and 420 more bytes per stream, so frames with fewer than 4 scans do without, as do devices that are short of CPU time.

It exposed a fault of the selector: when a channel switched from one of its inputs to another, there was nothing to add, so the filter
forgot the old relation over 400 samples. A review also restarts a filter whose errors the best weights would cut to a quarter.

## What failed

**The `high` lane as an input**, which saves a trained model 40%. With its channels in the lane, up to two scans ahead, the widened lanes gained 2 to 3%
and the nominal ones 1 to 3%, whether the device chose the inputs or every filter started with them. Pitch does not move in fair weather, and a widened channel
says too little per sample to learn its relations within a storm.

The cold peak fell from 377 to 358 kbps (321 to 299), and the nominal payload from 1,226 to 1,203 (1,117 to 1,087).
