# The size of a model

All data is simulated. *Spar* is NREL's simulation.

## Problem

On a link of 210 kbps, the download was 50 s of the two minutes until a first storm's model was in use, and a gateway then sends a copy to
each device. Weights were varints, each row rounded relative to its largest: 8,191 levels for dynamics, and 255 for gains and networks.

## Options

One model of each kind at effort 0.25, rounded in each way. *Storm* is trained on seed 7 and measured on 6 turbines of seed 301. Spar is
trained on its first 400 s and measured on its last 150 s. The figures are the model's kB, and the payload in bits per reading at nominal bounds.

| Without forecasters | Storm | | Spar | |
| --- | --- | --- | --- | --- |
| Varints | 866 | 0.906 | 648 | 1.235 |
| The same levels, range-coded by the neighbours' magnitudes | 617 | 0.908 | 472 | 1.236 |
| Dynamics with 255 levels, and coarser gains and networks | 394 | 0.938 | 290 | 1.474 |
| Dynamics with a least quantum of 0.002, and the same | 354 | 1.178 | 275 | 1.688 |

| With forecasters, range-coded | Storm | | Spar | |
| --- | --- | --- | --- | --- |
| The former levels | 668 | 0.905 | 515 | 1.234 |
| Dynamics with 4,095 levels | 657 | 0.907 | 507 | 1.234 |
| Gains with a least quantum of 0.02 | 558 | 0.911 | 420 | 1.252 |
| **Gains with 0.008** | 587 | 0.910 | 445 | 1.240 |
| **Networks with 127 levels and a least quantum of 0.06** | 542 | 0.906 | 443 | 1.236 |
| Dynamics with 4,095, gains with 0.01 and those networks | 444 | 0.910 | 360 | 1.237 |

The chosen precisions are those of the last row, with 0.008 for gains. They halve a model for about 0.4% of the payload.

I had expected dynamics to tolerate the most, since each weight has a large sampling error. But their inputs are correlated, so the weights
are large and cancel out, and one input is the distance from the center, which can be thousands of steps. About 100 kB remain in the networks' input
scales and the residual codes' probabilities, which are not range-coded.
