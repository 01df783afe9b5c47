# Log, snapshots and transfer

## Problem

A site's state is tens of megabytes and its history can be hundreds of gigabytes, in the same Pebble database as every site's log. A transfer must be atomic, and rare.

## Decisions

- **One write in flight for all sites.** Changes made meanwhile share the next fsync. A new commit index alone causes none.
- **A long log on disk, 2 MiB of it in memory.** A follower behind the truncation point needs the whole history, so the log keeps 120,000 entries before the snapshot and not just the 25 s since it.
- **Staged tables and one `IngestAndExcise`.** Deleting and rewriting the range would show readers a partial history. A second key prefix would need a new state machine while subscribers hold the old one. Neither was built.
- **A transfer takes a new snapshot**, with a view of the store at the same entry. Raft accepts a newer snapshot than it asked for. That covers the new learner's membership, the bootstrap, which has no file, and backups, where a store ahead of the state would never be replayed.
- **One chunk in flight.** A wiped replica copies 256 MiB and becomes a voter at 84 to 100 MB/s (`BenchmarkRejoin`, three runs on a loaded machine), far above the 0.5 MB/s at which a site can grow. A window was not tried.

## Compaction

With ten sites at a full link, compaction and flushes were about a fifth of the benchmark's CPU, and the nodes wrote six times their payload. I replayed five minutes of ten sites at 1.5 Mbps (sequential log entries, and history in 1,800 key ranges per site; 1,087 MiB) into Pebble on tmpfs in 45 s, once per variant:

| Variant | Table bytes per payload byte | CPU, s |
| --- | --- | --- |
| Defaults | 6.6 | 35.6 |
| Tables split at each site's log and store | 5.2 | 28.9 |
| 32 KiB blocks | 6.3 | 25.6 |
| Both (chosen) | 5.1 | 22.4 |
| Both, with a 512 MiB base level and 8 level-0 files | 5.1 | 23.0 |
| Values in blob files | 4.2 | 20.2 |

Blob files were best, but they are experimental in Pebble 2.1 and would mix short-lived log entries with history. The difference is under 1% of a core.

## A test that proved nothing

A truncation during a slow install made the follower need the history twice. My first two versions of the test passed without the fix: the wiped replica's dead member ID still looked like a replicating follower and held the log back by accident. It fails now because it wipes the leader.

## Open files

In a two-hour run a twin's file descriptors grew from about 100 to 300. All sites share one database, whose `MaxOpenFiles` was the
default of 1,000. In Pebble 2.1's source that option only sizes the cache of table readers, to the value minus 10 and at least 64. An iterator
keeps an evicted table open, and readahead opens it a second time, so the limit is soft and never blocks a read. The cache has a
shard per core by default, each rounded up, so I fixed them at two.

With the minimum, a miss reopens the table and reads its footer and properties. Three alternating runs, with the files in the page cache:

| | 990 tables cached | 64 (chosen) |
| --- | --- | --- |
| One value from a random table of 900 (`BenchmarkManyTables`), µs | 21, 24, 23 | 60, 56, 57 |
| A whole table of 1 MB, µs | 402, 413, 437 | 492, 461, 533 |
| Rewriting and compacting all 900, s | 8.9, 11.9, 12.6 | 11.6, 12.0, 13.1 |
| A `high` stream's hour, in a store cut into 353 tables, ms | 87, 76, 64 | 75, 81, 75 |
| A day of windows of 600 devices, in a store cut into 560 tables, ms | 206, 254, 224 | 230, 300, 254 |

A miss costs 35 to 80 µs. The last row is the worst case: its tables had 300 kB, and real ones have megabytes.
