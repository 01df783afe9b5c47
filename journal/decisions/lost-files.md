# A sealed file that no twin has

## Problem

A replica that lacked a listed file was no whole copy, so it failed `/readyz`, refused backups and kept the replica that it replaced. If all
lacked the file, that lasted until it expired: 30 days for frames, and 25 years for rollups. One lost file thus ended all backups and upgrades.

## Options

| Option | Result |
| --- | --- |
| A command that removes the file from the manifest | Not built. Its range would read as `no_data`, and a copy that turns up later could not return. |
| A mark in the store | Not built. Snapshots would carry it to replicas for which it is outdated, and it needs its own expiry. |
| Each replica asks all twins every 10 s, and keeps the result in memory | Chosen. Only a backup stores the names, in its last chunk. |

A file becomes lost only when every twin of the topology has answered. A replaced replica deletes its data once its successor lacks nothing,
so a verdict without a twin that is down could delete the last copy. A twin with a deferred restore does not report the files that its
backup directory has, or may have because it is not mounted.

Replicas can have different names for one range of rollups. A twin therefore [asks for its own by name](../bugs/operations/backup-lost-rollup-file-ends-backups.md).
This page listed that case as open after it had been fixed. Its reproduction, run again on real processes, ends with `/readyz` passing.

## Late rows in the range of a lost file of rollups

The file cannot be written again, so those rows expired without statistics.

| Option | Result |
| --- | --- |
| Expire no readings while such rows wait | Built, in three lines. It fails `TestLostFileOfRollupsCostsNoStatisticsOfOtherRanges`, because the site's files of frames stay. Without a backup of the file, all three disks would fill. |
| Store their rollups beside the lost file | Not built. A summary cannot be divided, so those that overlap one of the repaired file would still be lost. |
| Store their decoded samples | Not built. By calculation, ten minutes of backfill of 600 turbines take about 1 GB in Pebble. |
| **Preserve their spans** | Chosen. |

The last was first rejected because spans, partitions, models and holes all expire by one horizon, and `Apply` deletes the models. But each needs only one
exception, outside `Apply`. A round copies the spans' index entries and the models to keys of their own, and expiry skips what those name. A preserved span then
is an ordinary late one to every read, so the repaired file gets it by the existing merge.

A wrong guess was that the spans with unsummarized rows suffice. Late rows on a live segment have none, and their live summaries are rebuilt from frames too.

A file that never returns keeps the whole partition of each such span, about 300 MB for 600 turbines. A full disk releases them, like other unsealed rows.
