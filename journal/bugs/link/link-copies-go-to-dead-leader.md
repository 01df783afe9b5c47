# After a leader's death, `high`'s copies went to the dead leader

**Found by:** a trace of each block in `twinsync bench --workload storm --kills 1`, in the search for `high`'s p99.

**Symptom:** With 600 simulated turbines on 4 Mbps, `high` lagged by 1.1 to 1.3 s on the whole site in 6 of 14 runs of 12 s. In five,
the late block was sent within 0.9 s of the kill, and its copy went to the killed twin. Such a stall takes the p99 of a run of 120 s from 450 ms to about 500.

**Cause:** During the election the live follower reports that it is not ready, and afterwards it may lead. The dead leader's last report, ready and
leading, outranked the first and tied with the second until its path counted as silent. One lost original in that time needed a retransmission, and
the later blocks of its devices waited for it. The choice of the primary path already allowed for this, and that of the copies' path did not.

**Fix:** Both use the same rule. Where neither path is known to be better, a follower precedes a leader, and the leader that was heard last precedes the other.

**Test:** `TestNoBlockGoesToTheDeadLeader`. In the six runs that had stalled, the longest lag was then 435 to 502 ms.
