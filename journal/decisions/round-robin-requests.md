# Requesting `high` in the order of handles

All data is simulated: 600 trained turbines on change, in virtual time, from 46 to 58 s of `storm`.

## The problem

Each turbine's server publishes at its own instant. In the order of deadlines, a block therefore held a random tenth of the handles, at about 5 bits each.
`high`'s blocks were 8.8 kbps larger than their codes, against 3.1 with rows.

## Options

| Option | Verdict |
| --- | --- |
| Handles in the order of the phases | Not built. A block would still hold every sixth, at 3.7 bits by calculation, and phases drift. |
| A slot per handle, and each lane at its own phase within that | Not built: 2.2 bits by calculation, and lanes must migrate whenever the interval changes. |
| Handles relative to an earlier block | Not built. A block would no longer decode by itself. |
| Round robin at the full interval | [Tried earlier](../measurements/delivery-on-change.md#why-survival-misses-11): `high` fell below 99.9%. A request comes up to one row after the newest row, which that version did not allow for. |
| **Round robin at 0.7 rows less, and only if neighbors are out of phase** | Chosen. |

## Result

| Seed 7011, 205 kbps, with compact marks | Deadlines | Round robin |
| --- | --- | --- |
| `high`'s frames a second | 1,131 | 1,128 |
| Its blocks, kbps | 143.5 | 138.6 |
| `high` fresh; p99 | 99.985%; 1,528 ms | 99.996%; 1,546 ms |
| `normal` and `low` complete | 92.6%; 87.6% | 100%; 100% |

The second run also has the [changes for a raised delay](standing-queue.md). Devices that write at the same instants keep the order of deadlines,
in which their handles are runs already. In fair weather, frames are 8% more, and `high`'s blocks take 53.6 kbps instead of 57.6.

A frame now has five rows or six, and that count costs 2 kbps. A round of exactly five rows would save about 1 of them by calculation, but cost a
decimated lane up to 9% more frames. It was not built.
