# The seeded simulation

## Problem

The promises concern overlapping faults, and a real-process run gives one interleaving in two minutes.
We needed thousands, each reproducible.

## Options

| Option | Verdict |
| --- | --- |
| Run the real nodes under `testing/synctest` | Not built. Goroutine order is not deterministic, and DTLS starts its own goroutines. |
| An event heap with exact times | Not built. Every core would need an exact next deadline; the gateway and Raft poll every 10 ms anyway. |
| A fixed 2 ms step over cores without I/O | Chosen. A 30 s run of 3 to 5 devices costs about 0.5 CPU seconds. |

The cost of the choice is that handshakes, the device's gateway switch and the API's reads are modelled
in the harness, so only real-process tests cover their runtimes.

## What it found

The first 1,000 seeds had 10 failures. Eight were the harness's or a status counter's:

- It read history from a follower without a barrier, and so reported saved readings as lost.
- It took `BackfillPending == 0` for "all saved", but that counter left out frames in flight. An operator
  would have made the same mistake, so the counter now includes them.

The other two, and later batches:

| Finding | Rate | Resolution |
| --- | --- | --- |
| A `no_data` sample kept its widened bound after backfill. | 2 in 2,000 | History's merge now treats all qualities alike. |
| One log entry held a lane's wide frame and its narrowing, so wide values followed the narrowing announcement. | 1 in 1,000 | The checker applies an announcement from its effective time. |
| A replica that had rejoined reported ready while its old ID was still a voter. A second lost disk then stalled the site. | 3 in 2,400 | Passed to the membership logic; see the replication entries. |
| A resumed former leader passed on a follower's read request, which the new leader refused as forged. | 2 in 10,000 | It drops the request; the follower repeats it. |
| A second gateway delivered a rejected segment again, and one divergence was counted twice. | 1 in 10,000 | It is counted once. |
| Replicas disagreed for good, with as-of regressions and lost readings. | 1 in 2,400 | A fault of the injection, below. |

The last one looked like the worst possible bug. A replica and a device had both been told to corrupt the
same idle lane, and the injection made the same change on both ends, so that replica alone decoded the
corrupt frames. Real faults are independent, so the two ends now get different corruptions. My first fix told the ends apart by
a flag that a restored decoder sets only at its first frame, and 1 seed of the next 10,240 found that. It does show a
limit: a replica decides from its own disk whether a frame is bad, and never compares with its peers.

## Planted bugs

Each is one replaced line, applied with `go test -overlay`, so production code has no test switches.

| Bug | Failing seeds of 200 | Remark |
| --- | --- | --- |
| Read without the barrier | 177 | |
| Skip the sequence check | 58 | Seen through "more divergences than were injected". The checksum keeps the values right, so the promises alone would not show it. |
| Acknowledge before fsync | 54 | |
| Vote after rollback | 0, then 2 of 100 | See below. |
| Leave rows with a refused timestamp untagged | 75 | History then merges close readings with one timestamp. |

The rollback bug was invisible at first. The harness allowed a disk to be lost only while all replicas were
ready, which excluded the very case that matters: one follower behind, the other rolled back, the leader
gone. Disk loss now overlaps every fault but another disk loss, and a quarter of the seeds play that
sequence. With the bug, one seed became an endless exchange of Raft messages and ran until the test's
timeout, so the harness now limits the bytes that a replica sends per second. Limiting the
messages in flight was not enough: they were few and large.
