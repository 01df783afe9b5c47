# Corrupt and slow disks

## A corrupt table

Sixteen overwritten bytes in a table closed the API port, logged nothing and made the process ignore SIGTERM. Pebble reports
corruption through its logger's `Fatalf`. Ours never returns, so that a failed write is never acknowledged, and the shutdown
waited for the request that was blocked in it.

| Option | Verdict |
| --- | --- |
| Exit, and let the operator move the directory | Safe, but a supervisor restarts the node into the same read for as long as no one looks. |
| Replace only the damaged site's keys in the running process | Not built. A table can hold the log or the metadata too, and compactions keep failing on it. |
| Delete the database at the next start | Not built. Two replicas can each be damaged in another table, and each then holds data that the other lacks. |
| Fail the read, leave a marker, exit, and set the database aside at the next start (chosen) | The replica rejoins by the tested path for an empty disk. It needs space for a second copy. |

Three nodes that all set their databases aside look like a new cluster, and would have created an empty site. A log that replaces
a damaged one therefore counts as discarded, which blocks the bootstrap. The shutdown also has a limit of 8 s of its own, because
any other disk that never answers would hang it in the same way.

## A slow disk

A leader handed over only while one write had taken over a second. At 10 IOPS a write takes 0.8 to 1 s, so it rarely did. Commits
went on through the followers, but a replica applies an entry only after its own write, so its reads waited for up to two writes.

| Option | Verdict |
| --- | --- |
| A lower absolute limit | Not built. If all disks are slow, every replica would refuse reads and none could take over. |
| Apply entries before they are durable locally | Not built. The store shares the slow write-ahead log, and snapshots could pass the log. |
| Slow means over 250 ms while a ready peer takes at most 125 ms (chosen) | The replica hands over, and its barrier fails at once with an error on which the API forwards the request. |

Measured on a demo of 20 simulated turbines, with every fsync of the leader delayed by 900 ms through `strace -e inject`, and
sequential `GetValues` calls to that node for 15 s. The builds ran alternately.

| Build | Reads answered | Reads failed | Handover after |
| --- | --- | --- | --- |
| First release | 5, 4, 3 | 11, 13, 78 | never, never, 4.7 s |
| Relative limit and forwarding | 259, 248, 256 | 0, 0, 0 | 0.29, 0.33, 0.30 s |
