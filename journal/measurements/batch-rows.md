# The demo on two cores

## Problem

The storm demo used 1.3 to 1.4 of two cores on an idle host, but 1.8 on slower or busier ones. There it fell behind at the
peak: streams were flagged stale for several seconds, and lag reached 3.4 s. No value was wrong. The profile is flat; what
it has in common is the cost per frame, since with a spare link every `high` row is a frame, a socket write and a cold decoder.

## Options

| Option | Result |
| --- | --- |
| Cheaper sockets and fewer threads | 3%; see [device-runtime.md](device-runtime.md). |
| Choose the frame interval from shore's apply delay | Not built. An election or a snapshot also raises that delay, and a false alarm would cost the p99 target at sites with CPU to spare. |
| A gateway setting that removes the tiers with one frame per row | Chosen. The demo and the benchmark set it above 200 devices per core. |

Three pairs of 120 s storm demos ran at the same time, each on its own two cores:

| | Cores | Median lag shown, ms | Worst lag shown, ms |
| --- | --- | --- | --- |
| One frame per row | 1.75, 1.75, 1.69 | 478, 453, 445 | 1,050, 1,110, 950 |
| `batch_rows` | 1.53, 1.50, 1.46 | 478, 468, 457 | 1,449, 1,366, 954 |

It saves 14%; I had expected a quarter. Neither variant showed a stale stream after the first 3 s in these runs, so they show
the margin, not the cure. The worst lag is higher, probably because this tier sends one copy of a block instead of two.
