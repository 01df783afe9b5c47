# Recovery of a replica whose disk may be old

## Problem

Raft assumes that a member remembers its votes and acknowledgements. A wiped or rolled-back disk breaks that, and the member cannot tell. etcd Raft panics when a heartbeat's commit index is beyond the log, and commits wrong entries without a panic if the old log is long enough.

## Design

- **Nonces are part of every message.** Each envelope echoes the receiver's challenge and replicas report their term and log ten times a second, so recovery needs no request, retry or timeout of its own. The same reports drive bootstrap, membership and handover.
- **Vote by the best reported log instead of fetching it.** The starting design has the replica hold that log before it counts. When all three restart there is no leader to send it, which would need a second log transfer protocol. A vote compares only last positions, so voting *as if* it held the log is as safe, and the holder simply wins the election. Acknowledgements are allowed once the term is adopted, because they are true.
- **A peer's lowest answer counts.** With the latest answer the target moves while a leader writes. With the first, a leader that then loses its unsynced tail leaves a target that no one can reach.
- **Rollback detection is one comparison.** A heartbeat carries the term of the entry at its commit index. Comparing only the index would miss an old log with a long uncommitted tail.
- **A rolled-back replica takes a new member ID but keeps its log and store.** An old disk is a valid prefix. Discarding it would transfer the whole history for a rollback of seconds. If another voter is also recovering, it keeps its ID and stays silent until the term ends, since no quorum could admit a new member.
- **The old ID is swapped out in a joint change.** Promoting first gives four voters with one dead, and a second wipe of the same node then ends the quorum for good.
- **The member ID contains a hash of the node's name**, so no table of members has to be replicated.

The first two and the joint change were chosen by argument; the alternatives were not built.

## What the simulation found

`TestRandomFaults` runs 50 faults per seed on three or five nodes.

| Finding | Frequency | Fix |
| --- | --- | --- |
| A power loss dropped a whole new data directory. I had assumed that Pebble syncs the parents of its directory; it does so only for those it creates. | Most seeds | Sync every ancestor. |
| A restarted replica did not replay its log until a message arrived, and withheld its answer until it had: a deadlock when all restart. | About 40% | Poll a new Raft instance at once. |
| A follower forwarded another node's read request under that node's ID. | 3 of 300 | Only a leader accepts one. |
| The commit index was not synced, so a power loss reverted a finished membership change, and the next wipe ended the quorum. | 1 of 2,500 | Sync it after each membership change. |
| A replica reported ready while its old ID was still a voter, and the whole-system simulation then wiped another. | 3 of 2,400 | Ready includes the removal. |

## Does the test catch bugs?

Each row removes one rule at 582f5d7 and counts the failing seeds of 300.

| Removed | Seeds |
| --- | --- |
| fsync | 298 |
| The barrier's wait | 277 |
| The heartbeat check | 175 |
| The nonce check | 84 |
| Voting by the best reported log | 34 |
| Recovery altogether | 16 |
| The second peer's answer | 5 |
| Waiting for the write before acknowledging | 2 |
| Adopting the highest term | 0 |

Random faults are weak on the last two: recovery itself hides an early acknowledgement unless all three lose power, and a new leader's heartbeat usually teaches the term anyway. Each now has a scripted test that fails without the rule.

## Cost

A replica that restarts while another is down stays unavailable until that node answers or the operator removes it from the topology. Plain Raft would carry on, and lose saved data if the restarted disk was old.
