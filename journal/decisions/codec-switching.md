# Choosing between the model and the adaptive predictor

## The problem

A model is far worse than none outside its experience, and the usual case is exactly that: a site trains in fair weather and then meets its
first storm. It must cost at most 5% more than no model. Figures are as in [codec-trained-model.md](codec-trained-model.md).

## Measuring both

Only the predictor in use runs on shore. The device also runs the other one, with its own state, into a buffer that it discards, and
switches when the difference has passed 24 bits plus one per channel. Running both on shore would have doubled the decoding time, and an
adaptive predictor that is fed the model's values says little about its own cost in a widened lane.

My first version compared after sending, while the adaptive predictor was in use. With frames of 6 s that switched a frame late, which was the
whole peak: `low` cost 47 kbps, as without a model, instead of 29. The device now codes the frame with a copy of the adaptive predictor first.

The choice among experts is as sensitive. Trying only the neighbours in activity cost `high` 147 kbps instead of 135, and two others in turn 151,
because the front's saturated regime is needed at once. All experts are tried, or with little look-ahead, whenever the cost rises by 15%.

## A model that has seen only fair weather

| | high | wide | Sum against no model |
| --- | --- | --- | --- |
| No model | 178 | 203 | |
| Switching alone | 183 | 251 | +14% |
| The adaptive predictor codes the first 150 scans | 184 | 229 | +8% |
| **The first 300** | 180 | 218 | +4.6% |

The switch itself came in time. But the model had won in fair weather, so the adaptive predictor had never run, and met the front with nothing
learned. Sending the device's own weights at the switch would take about 5 kbit per lane at the worst moment. So the adaptive predictor keeps a
segment's first 300 nominal scans, unless the model saves more than 0.6 bits per sample. When it returns later, it chooses its inputs at once
from the rows that the device has seen.

I first repeated that warm-up periodically, judged by the discarded copy's cost. The real predictor was colder than the copy, so the lane
flapped, and the spar trace's `normal` lane went from 75 to 82 bits per row. It happens only at a segment's start.

The limit is not a guarantee. One device's cost varies by about 2% with the inputs that it happens to choose, and a lane that has used a model for
days returns to what it learned in its first 30 s. In the first 10 s of decimation the same model costs 6% more than none, and nothing later.
A pump lane of 2 bits per row paid 8% for naming a model that gained nothing, so the first switch must also earn the hash's 64 bits.

The unit test first limited each lane of one seed to 5%. That seed reached 5.9%, and the test was changed to the mean of six. A review measured
the test's synthetic device on 30 seeds, with a fair-weather model and the `normal` lane widened in the front:

| Fair weather before the front | `normal` lane: mean, worst, seeds over 5% | Both lanes: mean, worst, seeds over 5% |
| --- | --- | --- |
| 10 frames | +2.8%, +7.6%, 6 | +0.9%, +2.8%, 0 |
| 40 frames | +9.1%, +13.3%, 28 | +3.2%, +7.0%, 3 |

One lane of one seed is too noisy to test, but the mean alone limited no device, and the short lead-in hid the usual case. The tests now also limit
every device's total, and the site's total after the longer lead-in. The 5% holds for a site's payload, and not for its widened lanes alone.

## The cost of comparing

With spare capacity a lane sends each row at once, and comparing each of those frames took 3,250 ns per reading: 1.6 cores for the demo's 600
turbines. Two fifths of that was copying the adaptive predictor through its serialized state, which a plain copy replaced. Such lanes also compare
only 4 of every 48 scans, which together gave 610 ns, the same as without a model.

Sampling failed twice before it worked. Savings were too small to pass the threshold, so they count four times. And the discarded adaptive predictor
learned twelve times more slowly, so a lane never left a model that had stopped fitting. Sampling therefore ends while the residuals are twice those
of the expert's training.

Sampling only short frames made a feedback loop on two cores. A host that falls behind sends longer frames, each of which was compared, so it fell
further behind. A device with fewer than 4 paths therefore samples all its nominal frames. With 2 paths, encoding frames of 5 rows fell from 1,000 to
380 ns per reading, and of 16 rows from 900 to 520. In three pairs of trained storms, side by side on two slow cores each and with the
checker, `high` was fresh for 67, 94 and 99.4% of the time instead of 10, 31 and 85%. The earlier build also lacked other changes.

With look-ahead and initial inputs for the adaptive predictor, the widened lane's excess after 40 frames is 6.7% over 30 seeds. In the simulated storm it is 6 to 8%,
and 3% of the site's payload. A longer warm-up would hide that in these tests and change nothing for a lane that has used its model for days.
