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

## Limit

Replicas can have different names for one range of rollups, for one round after late rows. If all of those are lost within that round, they never agree
that one name is lost, and `/readyz` keeps failing. That has no test.

Late rows in the range of a lost file of rollups expire without statistics, unless the file is repaired within `retention`
(`TestLateRowsInTheRangeOfALostFileHaveStatisticsAfterItsRepair`, an expected failure).

| Attempt | Result |
| --- | --- |
| Expire no readings while such rows wait | Built, in three lines. It fixes that test, and fails `TestLostFileOfRollupsCostsNoStatisticsOfOtherRanges`, because the site's files of frames stay. Without a backup of the file, all three disks would fill. |
| Keep only those rows | Not built. Spans, partitions, models, holes and channel lists all expire by the one horizon. |
| Store their rollups beside the lost file | Not built. A summary cannot be divided, so those that overlap one of the repaired file would still be lost. |
