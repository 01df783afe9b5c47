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

## Damage that Pebble does not call corruption

A truncated or missing table failed `Open` with a plain error, so the node exited at every start. A damaged MANIFEST was worse:
Pebble takes an invalid record for the end of the file, and opened without the tables of the later flushes, whose logs it had deleted.

| Option | Verdict |
| --- | --- |
| Match Pebble's messages for each kind of damage | Not built. The list would be as long as the kinds that someone has tried. |
| Every failure of `Open` that is not a refusal by the operating system is damage (chosen) | The lock and the format version are checked first, so a second process or a later release's files are never set aside. |
| Any invalid MANIFEST record is damage | Not built. A power loss can cut off the last record on all three nodes at once, and the site would need a restore. |
| An invalid record is damage if a valid one follows | Not built. It misses damage to the last record, and a truncation. |
| A marker states the synced length (chosen) | It costs one more directory sync per flush or compaction. |

A test deletes, truncates and inverts every file of a database with 1,200 keys, the MANIFEST at 100 offsets. Each result must be
all keys or a report of damage. Damage to the end of the newest write-ahead log is still not detected: it equals an old copy of the
disk, which [recovery](replica-recovery.md) handles.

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
