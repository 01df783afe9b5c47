# Repair: retransmission, copies or parity

## The problem

The lag of `high` at 4 Mbps should be 550 ms at p99 and 1.2 s through a replica's death. The budget:

| Term | ms |
| --- | --- |
| Wait for the next sample | 0 to 100 |
| Gateway tick | 0 to 10 |
| Link | 300 |
| Commit, decode, subscription | about 20 |
| One retransmission | about 650 |
| Noticing a dead replica, and sending again | about 900 |

A loss stalls its lanes for six rows, so at 1% loss retransmission alone puts far more than 1% of the time above 550 ms.

## Measurement

`BenchmarkRepair` in `internal/gateway`: 600 model devices, a frame per row, 200 s of virtual time, lag sampled in steps of
100 ms. Cells are p99 / p99.9 in ms. Parity is the XOR of a group of `high` blocks; 3x5 interleaves five groups of three.

| Policy | Link at 1%, kbps | 1% independent | 1% in bursts of 4 | 5% in bursts of 4 |
| --- | --- | --- | --- | --- |
| Retransmission alone | 798 | 1,000 / 1,000 | 1,000 / 1,100 | 1,100 / 1,700 |
| Parity, groups of 4 | 883 | 400 / 800 | 1,000 / 1,100 | 1,100 / 1,500 |
| Parity, 3x5 | 911 | 400 / 900 | 800 / 1,100 | 1,100 / 1,200 |
| Parity, groups of 2 | 965 | 400 / 800 | 900 / 1,100 | 1,100 / 1,200 |
| One copy, after 50 ms | 1,101 | 400 / 400 | 400 / 1,000 | 1,000 / 1,100 |
| Two copies, after 50 and 120 ms | 1,408 | 400 / 400 | 400 / 400 | 400 / 900 |

Parity is three and a half times cheaper than a copy and nearly as good under independent loss. It does little against bursts, and nothing
against a replica's death, because the replica that holds the group must decode it. Redundancy is only sent when the link has
room, so its price matters little, and we kept copies. Parity was added in 4b1dca6 and removed in b53027a. Reed-Solomon was not
tried: it would help with bursts, but not with the second problem.

At the minimum link rate no redundancy pays. With 800 ms frames, groups of 4 cost 37 kbps, and the longer interval that they
would allow saves 9.

## What failed

- **Both copies to one other follower.** When that follower was dead, a single loss cost 1.4 s, because the retransmission
  waited for the copies to time out. Each copy now goes to a different replica.
- **Moving to the replica with the best last report.** In an election the live followers report "not ready", and the dead
  leader's last word was "ready". The gateway moved its traffic to the dead leader: 1.4 to 2.0 s of lag, where staying put gives
  0.7 s. A replica now replaces an unready one only on a report that is 200 ms newer than the other's last "ready".
- **Acknowledging copies every 100 ms.** Two live gateways used 49 kbps of downlink. Copies of applied blocks are now acknowledged every
  200 ms, and one gateway with its standby uses 21 kbps in the storm, where it used 28 to 30.

With these fixes, 20 kills at the storm's peak in the whole-system simulation (10 leaders, 10 followers, seeds 2 and 3) gave a
maximum `high` lag of 538 ms.
