# Idle sites

## Problem

An empty site cost 2 millicores and growing memory, and beyond about 500 sites three twins never became ready.

## The hang

I expected indexes, a list of dirty replicas, heartbeats per pair of nodes and reports as deltas to end it. With all four,
1,000 sites elected their leaders and then never caught up, at 0.7 to 0.9 cores. Thousands of goroutines (finished jobs, and
pollers of each site's status) queued for the node's mutex, which hands over in order of arrival. A peer's message got one
turn in thousands, while each tick added entries. Three changes ended it:

- A leader makes no entry without commands while two wait to be applied, so falling behind makes less work.
- Jobs, commands and barriers join an inbox, which the holder of the mutex drains, with one flush.
- Pollers read a published summary, and the directory is rebuilt only when the placement changes.

Sharding the core by site was not built. The sites share envelopes, the fsync and the paths' state, so shards would
need queues for all three.

## Gains

1,000 empty sites on three twins that share six cores, measured for 10 s from 75 s after they were ready. Three runs, with
the variants side by side on one otherwise idle machine. Each row lacks one change.

| Variant | Cores per twin | Memory, MB | Restart until ready, s |
| --- | --- | --- | --- |
| All changes | 0.25, 0.24, 0.22 | 178, 199, 175 | 4.8, 3.1, 2.8 |
| Ten entries a second | 1.33, 1.27, 1.15 | 305, 309, 316 | 11.8, 6.4, 4.6 |
| No sleep | 0.35, 0.33, 0.31 | 185, 192, 180 | 3.8, 2.9, 3.1 |
| No inbox | 0.25, 0.21, 0.21 | 191, 205, 182 | 11.5, 4.9; one start took over 15 s |
| All changes, one site | 0.13, 0.13, 0.15 | 17 | 0.5 |

An empty site so costs 0.07 to 0.12 millicores and 160 to 180 kB. The last leader was replaced 0.11 to 0.18 s after a kill.
Not measured alone: the indexes, the summary, and these limits on memory and files. A log caches 128 committed entries
instead of 2 MiB, a replica keeps only unverified digests instead of 74 kB, and only a site with 1/32 of the bytes gets
tables of its own. That left 6 tables at 1,000 sites, where 700 sites had made 7,372 in 96 s.

## Entries without commands

They are the state machine's clock, so a site cannot stop them.

| Option | Verdict |
| --- | --- |
| One slower interval for all | Alarms, conditions and the end of history would be late on every quiet site. |
| The state machine names its next deadline | Not built. Every timer of alarms, leases, retention and the link would have to report one, and a forgotten one would never fire. |
| A twentieth of the time since the last command, up to 5 s, and a fresh entry for each read (chosen) | A timer is late by at most 5% of the silence. No reader sees an older entry than before. |

Readiness used the age of the last entry. A replica now counts as current while it has all entries of a leader that answers.
A node that returns needs one entry per site, and each peer makes at most 1,000 of those a second.
