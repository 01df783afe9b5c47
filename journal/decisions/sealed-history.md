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

The span index and the rollups are still in Pebble, so a snapshot still grows with history, by their size. They can move into the same
files: a file is a sorted table, and a key's first byte selects its table.

Widened copies that backfill has superseded are kept. Later frames of their segment decode only after them, and dropping one needs a proof
for each sample that a tighter copy exists. They arise only under overload.
