# Leader failover

## Problem

A failover adds directly to the lag of `high` streams. With Raft's own randomized timer, a 100 ms election timeout gives a median of 130 ms and a 99th percentile of 380 ms (measured before this project, in simulation), and such a short timeout would fire whenever the demo's two cores are busy. The timer also draws from `crypto/rand`, which a seeded simulation cannot reproduce.

## Design

Only a leader's Raft instance is ticked. Followers use their own timer with `ForgetLeader` and `Campaign`: at once when the connection ends, otherwise after 150 ms, staggered by 20 ms in topology order. The timer counts only time in which the process ran, so a stall of the whole machine blames no one. A separate node-level detector was not needed: the sites' heartbeats already share messages.

Time to the next applied command:

| Fault | Simulated, 500 seeds: median, maximum | Sockets and disks in one process, 3 runs: medians, maximum |
| --- | --- | --- |
| Kill | 29, 64 ms | 23 to 26, 56 ms |
| Pause or isolation | 175, 189 ms | 177 to 182, 210 ms |
| Shutdown | 16, 27 ms | not measured |

The 600-turbine storm demo on two cores of a heavily loaded machine had no spurious election in 75 s.

## Steps

- **A dead leader's last messages ended the suspicion**, because they can arrive after the connection loss is reported. Dropping the session on a lost connection, together with making the simulated network ordered like TCP, cut the maximum of 40 kills from 333 to 59 ms. I did not measure the two apart.
- **A handover could block proposals for 500 ms.** Raft silently refuses to campaign with an unapplied membership change. A successor must now have applied them, and a handover is aborted after 150 ms.
- **Slow disks.** With every write taking 500 ms, four to six writes are the floor. 40 simulated kills:

  | Variant | Median | Maximum |
  | --- | --- | --- |
  | Exponential backoff alone | 4.6 s | 6.1 s |
  | Vote timeout scaled by the local write time | 4.1 s | 7.6 s |
  | Pre-vote responses sent without waiting for the write | 3.0 s | 4.0 s |
  | Those pre-votes, and no campaign during a local write | 2.1 s | 3.9 s |
  | Those pre-votes, and the scaled timeout (chosen) | 2.1 s | 2.5 s |

  My first guess was that candidates gave up too early. The larger cause was that Raft holds pre-vote responses behind the write in flight, which releases both rivals at once and cancels the stagger. Over 1,500 seeds, 70% take four writes, 26% five and 4% six, and the maximum is 3.05 s. [The audit](../measurements/audit.md) explains the test's limits.
