# Sealed history: files per partition, and recovery by difference

## Problem

A replica of 600 turbines kept 14 GB a day for 2.6 GB of frame bodies: 3.7 for a checksum and a length per frame, 7.0 for
checkpoints (68% of them adaptive predictors that are not in use) and 0.7 for rollups. Every backup, and every absence beyond the log,
copied all of it, and retention rewrote more bytes than it freed.

## Design

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What is a partition? | The spans that were *closed* in two hours of the site's uptime. That is a function of the log, it is final once the time has passed, and late rows fall into a later file by themselves. | Ranges of row time are never final, and a span's rows can cover days. |
| Who seals? | Each replica by itself, outside `Apply`. A file's name is a hash of its spans' descriptions, so all replicas arrive at the same names. | A manifest in the log needs a leader that seals for all, a transfer of every file, and a new command. A hash of the bytes would differ between two builds of the compressor, and a peer's file could then repair nothing. |
| Where is the manifest? | In the site's Store. One Pebble iterator then pins the manifest with the frames, and snapshots and backups carry it unchanged. | A separate file needs its own atomic switch with the Store. |
| Which format? | Pebble's table: sorted keys, a checksum over every block, and no new dependency. | Parquet suits columns of values. Frames are opaque. |
| Which checkpoints stay? | Every third, and one wherever the models change, because retention deletes a model with the last span that uses it. A chain's checkpoints are compressed together, which stores an idle adaptive predictor once without a change of the codec. | One per file makes a read of a minute decode up to two hours. |
| Which checksums stay? | Every 256th and a span's last. The checksum is chained, so a read decodes on to the next one before it returns anything. | Block checksums alone would not notice a wrong decoder. |
| When does Pebble give up a span? | After it was decoded, its file was synced and read back, and a durable snapshot no longer refers to it. `Apply` never reads a file. | A fixed delay fails for a replica that applies hours of log in seconds. |
| How does a replica get files? | A snapshot carries only the manifest. One mechanism fetches whatever is listed but missing or damaged: after a transfer, a scrub or a failed read. | Files inside the snapshot stream delay live values by the size of history, and one damaged file on the leader would block every transfer. |
| How does a backup get them? | `backup FILE` appends them. A backup directory holds them under their names, so it copies only new ones. | |

The span index and the rollups were left in Pebble, and [sealed later](sealed-rollups.md).

Widened copies that backfill has superseded are kept. Later frames of their segment decode only after them, and dropping one needs a proof
for each sample that a tighter copy exists. They arise only under overload.

## Measurements

`go test -run '^$' -bench 'Seal$' ./internal/shore/twin` seals two hours of one simulated turbine in fair weather, with the adaptive
predictor and two rows a frame, and scales the sizes to a day of 600. The machine was a shared 32-core Xeon at a load of 50. Reads are of one
channel of the `normal` lane. The chosen row has three runs, and the other sealed ones one each.

| Frames are | GB a day | Read a minute, ms | Read an hour, ms |
| --- | --- | --- | --- |
| In Pebble | 10.76 | 35 to 46 | 111 to 215 |
| Sealed with every checkpoint, so only checksums are dropped | 6.35 | 39 | 125 |
| Sealed with every checksum, so only checkpoints are dropped | 6.98 | 68 | 242 |
| **Sealed with every third checkpoint** | **3.77** | **75 to 89** | **227 to 259** |
| Sealed with one checkpoint per chain of 12 | 2.66 | 278 | 549 |

Rollups and the index add 1.32 GB before Pebble compresses them, which gives 5.10 against a target of 5, from 12.1. Every third checkpoint is the
least loss of speed that comes near the target: it doubles the time of a read, and one per chain would multiply it by five to seven.
Sealing takes 0.10 to 0.13 cores for 600 turbines, which is one more decoding of every frame. The gain from idle predictors is not measured, since this
run has no model.

On real processes, with partitions of 40 s, `bench --workload storm-recovery --devices 30 --duration 7m` checked all 10,080,000 readings of history
without a violation. The three twins made the same six files, one that was deleted came back within 35 s, and two backups ran meanwhile. `high`'s
p99 was 440 ms. That is one small run without a control, so it does not show that sealing leaves the lag alone at full size.

## What went wrong

- A chain was first one value, and so one block of the table. A test that damaged a block of 1.7 MB took two minutes: Pebble tries every
  single bit flip in a block whose checksum fails. Values are now stored in pieces of 16 KiB.
- A crash between the install of a peer's store and the reset of the log used to be harmless, because a store may be ahead of its log. With
  sealing, the old log can need frames that the new store has released, and the node would stop at every start. The install now
  records its snapshot in the same ingestion, and a start finishes it.
- The first simulation of sealing expired no file: its faults, which close the spans, all came after the end of the rollup window. It
  now fails unless its seeds write, expire and fetch files.

## Backups

A directory that kept only the newest backup could be emptied by its own timer, once three twins were started without data. Checkpoints of
another epoch are therefore never deleted.

`restore` copies and verifies all files before it installs anything, unless `--defer-history` leaves that to the running twin. Deferring saves
the copy of 113 of about 150 GB for 30 days, but it is not the default: a twin under systemd cannot read every directory, and a damaged
backup would be noticed only after the site has started from it. The rest of those bytes are rollups, which each checkpoint repeats.
