# The predictor

## The problem

The first codec (b04355a: hold, linear, or normalized LMS on 8 own lags and 4 related channels) was
barely better than no prediction. On the simulated storm its busiest second needed 1,776 kbps, hold with
the same range coder 1,731 and `delta_zstd` 1,790. On the spar trace it needed 2.19 bits per reading.

## Where the floor is

- The simulator's sensor noise is no limit. Quantized at the nominal bounds it has an entropy of 0.028 bits
  per reading (13 kbps), because its deviation is about a tenth of a step.
- The limit is the turbulence that drives the model. A prototype that was given the *true* past, which no
  decoder has, needed about 130 kbps for the `high` lanes and 850 kbps for the others, 15 s into the storm.
  That is an estimate, not a bound, but it puts half of `delta_zstd`'s peak (890 kbps) out of reach.
- On the spar trace the same oracle needed 0.95 bits, and the real loop 1.66. There, quantization noise in
  the inputs is the limit, and many inputs that average it out are the remedy.

Payload of the final codec from 48 to 68 s of the storm, kbps for 600 devices:

| Lanes | Residuals | Predictor changes | Exact channels | Checksums, termination, flags | Total |
| --- | --- | --- | --- | --- | --- |
| `high`, nominal, 500 ms frames | 151 | 5 | 0.4 | 22 | 179 |
| others, widened at 44 s, 4 s frames | 175 | 5 | 3 | 6 | 189 |
| others, nominal | 948 | 33 | 3 | 6 | 990 |

## How the figures below were made

Real frames, with framing and learning. *spar* and *barge* are bits per reading on those traces, and *normal*
on 12 simulated devices. *high*, *wide* and *rest* are the three rows above, from 30 devices. Tuning used
seed 101 and all four public traces; the simulated figures here use seed 202. So the trace figures are not
held out. Differences below about 0.005 bits or 2 kbps are noise from which inputs happen to be chosen.

## Forward, backward or hybrid adaptation

| Design | spar | barge | normal | high | wide | rest | State, B per stream |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Hold, final range coder | 3.216 | 2.07 | 0.801 | 218 | 282 | 1,330 | |
| First codec | 2.186 | 1.70 | 0.919 | 216 | 317 | 1,288 | 138 |
| Forward: the device learns from true readings and sends weights (seed 101) | 1.898 | 2.09 | 0.718 | 216 | 241 | 1,216 | 381 |
| Backward: RLS on 8 fixed own inputs, nothing sent | 2.401 | 1.25 | 0.584 | 191 | 218 | 1,128 | 492 |
| **Hybrid: the device chooses inputs, both ends run RLS** | **1.492** | **1.20** | **0.528** | **179** | **189** | **990** | 767 |

Forward adaptation landed in cfe19b1 and left in 7037af7. It had the same choice of inputs, rounded each
weight with the others compensating, and is the best of seven settings. It sends a model only after the
evidence is in, so it is always late, and on the barge's shutdown it is no better than hold. I expected it to
win where bounds are wide, because only the device sees what happens inside the bound. It did not. It did
not save much CPU either: in one contended run it decoded in 233 ns against 261, and encoded in 830 against
497 ([codec-cpu.md](../measurements/codec-cpu.md)).

## What each part gains

Each row removes one part from the final codec.

| Without | spar | barge | normal | high | wide | rest |
| --- | --- | --- | --- | --- | --- | --- |
| (nothing) | 1.492 | 1.199 | 0.528 | 179 | 189 | 990 |
| chosen inputs | 2.401 | 1.250 | 0.584 | 191 | 218 | 1,128 |
| more than 16 inputs | 1.579 | 1.199 | 0.526 | 179 | 189 | 987 |
| reviews triggered by drift | 1.492 | 1.216 | 0.528 | 196 | 188 | 1,090 |
| true readings as the search's target | 1.516 | 1.195 | 0.550 | 181 | 204 | 1,006 |
| jumps kept out of the models | 1.522 | 1.206 | 0.549 | 179 | 200 | 1,021 |
| centroids instead of cell centres as inputs | 1.509 | 1.248 | 0.547 | 179 | 195 | 1,003 |
| the 32-row replay after a change | 1.515 | 1.250 | 0.539 | 180 | 190 | 1,003 |
| weights kept across a level change | 1.492 | 1.199 | 0.528 | 179 | 193 | 990 |
| faster forgetting while the error grows | 1.495 | 1.207 | 0.529 | 180 | 189 | 999 |
| less weight for a sample that is nearly sure to be suppressed | 1.499 | 1.211 | 0.529 | 179 | 190 | 986 |

Lanes that are at `max_bound` from the keyframe have learned nothing when the front arrives: *wide* is
then 226 kbps, and 218 without chosen inputs. That is the one case in which the search loses.

## What failed

Figures marked "prototype" are ideal code lengths from a floating-point model that was not kept.

- **Starting with no inputs and selecting all of them.** This was the first design. In the storm it lost to
  six fixed own inputs with no selection at all (*wide* 270 against 236, prototype): selection is late, and
  dropping an input that is useless in calm discards what the storm needs. Hence eight inputs that never leave.
- **Reviewing often.** Every 16 rows instead of every 64 made spar worse, 1.76 against 1.66 (prototype).
  Short windows choose noise. Geometric intervals and a 1,024-row window reached 1.50.
- **Never dropping inputs.** It is the best setting for ten minutes. Over six simulated hours of recurring
  storms a lane's state grew from 1,115 to 2,075 B per stream with no gain in bits. The significance that an
  input needs now rises with the segment's age, and the state settles near 1,200 B.
- **A drift reference fixed at the start of a regime.** A test in which one channel switches its source
  showed that the reference could be stale by the whole threshold, and that one channel never moves a wide
  lane's mean. The reference now renews at each review, and a single channel can trigger its own.
- **Keeping the old covariance when inputs are added**, by conditioning the replayed posterior: 0.005 bits on
  spar, nothing in the storm. Not worth its code.
- **A dense second stage** on all earlier innovations of the row: 4% alone, 1% on top of chosen inputs (prototype).
- **True readings as the search's inputs too**, to find the storm's structure in calm: *rest* 1% better,
  *wide* 4% and spar 7% worse.
- **A step of 1.8 bounds instead of 2**, with the same dead zone: *wide* 1 kbps better, *rest* 30 worse.
  With the full step the cells do not overlap, so the encoder has no choice for look-ahead to exploit; I
  did not build look-ahead.
- **Reordering a lane's channels** by roughness or in reverse moved results by up to 3%, in opposite
  directions on different data.

## Prediction across lanes

`eval --single-lane` (landed in 3486219, removed in 4e849a7) put all of a device's channels into one lane.
With 4 s frames on both sides:

| | Three lanes | One lane |
| --- | --- | --- |
| spar, bits per reading | 1.452 | 1.340 |
| storm, 60 devices, nominal, bits per reading | 1.146 | 1.044 |
| storm, busiest second, `high` nominal and the others widened, kbps | 52.4 | 48.1 |

That is 8 to 9%, of which about one point is two checksums fewer. Lanes stay independent, because a lost,
shed or restarted `high` segment would otherwise stall the other two, and history could not decode one lane alone.

## Reviews after a widening

Just after a widening, a review's window is short or holds rows of the narrower step, and its changes did not pay within the storm. Payload of `normal`
and `low` at `max_bound`, from 44 to 72 s, seed 1, 60 devices scaled to 600:

| Savings count | kbps | Spar trace at level 4, widened after 120 rows |
| --- | --- | --- |
| In full | 180.1 | |
| Not at all while widened | 174.5 | |
| Half while widened | 175.6 | +4.0% |
| Half while widened, in windows under 256 rows | 178.7 | +0.6% |
| **Half until a window has 256 rows, all widened** | 176.3 | +2.8% |

The cost falls on a lane that is widened before it has learned: widened after 1,200 or 4,000 rows, the spar trace changes by under 1%. Nominal frames of a
lane that was never widened are the same. No other threshold of the search gained more than 1 kbps in `high`.

## What is left

Learning. A lane that has lived through a few storms needs about 15% fewer bits than in its first (0.92
against 1.10 bits per reading in one `normal`-priority lane). The 600 turbines each learn the same structure;
a keyframe that starts from a saved predictor of the same schema would recover part of that.

[codec-trained-model.md](codec-trained-model.md) takes that up. It also refutes two conclusions above: a model of the fleet gets below the
prototype that had the true past, and overlapping cells pay once the encoder looks ahead.
