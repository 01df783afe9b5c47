# What the spool knows after a disk fault

## A log cannot show that its tail is missing

After a full disk and a restart, or after a truncation of the newest file, the progress records that would
have named the missing rows were missing too. History showed `no_data`, and nothing was counted.

| Option | Verdict |
| --- | --- |
| Treat every unclean end as a loss until the next run's first row | Calls the downtime after each crash `lost`. |
| Start a new file at `Close` | Covers only a clean stop, and needs space. |
| A reserve file that is deleted when the disk fills | Whatever filled the disk takes the space first. |
| Encode the end in the name of an empty file | A create, a delete and a directory sync every second. |
| A 128-byte file that is overwritten in place | Chosen. It needs no free space, except on a copy-on-write file system. |

The mark is written after each sync's `fsync`, without one of its own, so an ordinary power loss leaves it at or
behind the log and reports nothing. It is synced only when a write has failed, and at `Close`. It carries the
checkpoint, so rows that were saved from live frames while the disk was full do not count as lost.

## A failed sync must not be forgotten

`PrepareSync` cleared "the directory needs a sync" before the job had run. After one failed directory sync every
later sync returned nil, and 0 of 100 rows survived a power loss. The same held for a sealed file's sync, a
digest file and a deletion. Each job inherits the work that earlier ones failed to do.

Repeating a file's `fsync` is not enough: Linux marks the pages clean after a failed writeback, so the second
call succeeds and stores nothing. The job reads the file and writes it over itself first. The test's disk
models that, and fails each file operation of two runs in turn. With the rewrite removed it failed even with
no fault at all: after a crash of the process, the next run's `Sync` never covered the previous run's last
file. `Open` queues the files that reach beyond the mark.
