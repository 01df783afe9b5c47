# A raised delay on a full link

All data is simulated.

## The problem

On change, rows are 225 ms old, and a repair takes 1,200 ms. That leaves 575 ms of `high`'s limit, where rows leave 800. Below 500 ms the allocator
went straight to frames of 333 ms, with a margin, and decimated the other lanes for them. Below 333 ms it added parity for 10 s. Two things crossed those lines.

| Cause | Evidence |
| --- | --- |
| The killed twin restarts, and both gateways dial it with 1,177 bytes each. The active one charges its own handshake twice, but that covers the other's only if both dial at once. | Real processes, 200 turbines on 84 kbps: the repair time rose by 225 and 280 ms at 62 s in two runs, and took over 12 s to fall. Both decimated for that time. Virtual time has no handshakes. |
| Early in a run the measured loss exceeds 2.2% by chance, which adds two copies to the repair time. | Virtual time, seed 7011 on 225 kbps: it decimated from 3.8 to 9.3 s, and never in the storm. |

The logs of those two runs did not split the repair time into its parts. That the rise was a queue follows from its time, its size, and its decay at the link's margin.

## Changes

- **A level excess of the delay is drained**, at 85% of the rate. On 200 kbps, a burst of two packets is gone after 3 s, and 90 ms of it remained before.
- **The interval follows the time that a repair leaves**, from 500 down to 333 ms. Outside a fade, only widening pays for the margin.

Their gains in link rate were not measured apart.

## What failed

- Draining any raised delay also reacted to the start of 300 ms of jitter, and to a longer route. The delay must now be level, and no more than three handshakes.
- Not built: a pause instead of a lower rate, which would delay `high` too.
