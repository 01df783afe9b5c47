# The read barrier

## Problem

Every read needs a quorum's confirmation, since leases would trust clocks. Batching helps only when reads overlap a round, which is rare at a few thousand a second. Raft's ReadIndex then costs a follower six messages and two round trips per read.

## Change

With three voters, the leader and the asking follower are a quorum. The leader answers at once with its commit index, and Raft on the follower drops the answer if it is in a later term. Learners, joint configurations and the leader's own reads use Raft's round.

`BenchmarkBarrier/1-sites`: about 560 reads a second on a follower, under 400 datagrams a second; three alternating runs on a loaded machine.

| Variant | Median, ms | 99th percentile, ms | Cores per node |
| --- | --- | --- | --- |
| Raft's round | 0.55, 0.53, 0.59 | 4.0, 2.9, 2.2 | 0.28, 0.28, 0.31 |
| Direct answer (721ee7e) | 0.34, 0.42, 0.35 | 2.7, 1.7, 2.2 | 0.23, 0.26, 0.24 |

The tail is within the noise. A read must also wait until the replica has synced and applied the commit index, which this change does not shorten.

Without the condition that the leader has committed an entry in its term, 78 of 200 seeds fail. I first also sent the follower's term with the request. Removing that check failed no seed, and the argument above shows why, so it is gone.
