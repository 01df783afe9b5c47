# When a closed spool proves that no row is missing

All data is simulated.

## Problem

A clean stop made the following downtime a certain `no_data`. If the directory is copied, the device runs, and the copy returns, it has the
same bytes. Shore notices only if it knows of a start in between, which an outage or a restore prevents. One audit of 16 devices had 28,356 destroyed
readings in certain gaps. This had been listed as having no fix, since the alternative flagged every restart.

## Options

| Evidence | Verdict |
| --- | --- |
| None: every downtime is uncertain | It is always true, but a planned restart could not be told from a crash. |
| Shore or the gateway saw no start | Not built. A device can run while it reaches neither, and both can forget. |
| The change time of the newest log file | Not built. No later start writes that file, so a restore that skips equal files leaves it alone. |
| The change time of the directory | Not built. Sources keep their own files there, and write them after the spool has closed. |
| **A stamp file that each start deletes, and the boot ID** | Chosen. Any restore of files has to create the stamp again, which changes its change time. An image of the disk keeps that, but normally needs a reboot. |

The end mark holds a hash of both. Without a match the parent run is stated as interrupted, which needs no change of the protocol. The audit
then had no reading in a certain gap.

## Limits

- A reboot is uncertain, since it looks like the return of an image. So is a start after `chown -R`, or with a file system that refused the stamp.
- A snapshot that is rolled back under a running host keeps both values, so a link in `/dev/shm` [holds the hash too](../bugs/rows/snapshot-rollback-reads-as-certain-downtime.md). A container has a new one at each
  start, and is then uncertain.
- A virtual machine that returns to a snapshot of its disk and its memory, taken while the device was stopped, has every byte of one that was only suspended for that time
  (`TestParentIsInterruptedAfterARollbackOfTheDiskAndTheMemory`). Only the first option covers that.
