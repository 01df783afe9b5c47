# The fleet's load on a twin

All data is simulated. [The runs on separate machines](../measurements/fleet-machines.md) have the setup and the totals.

## The problem

A twin of the workload `fleet` holds 300 replicas and 3.7 million streams. With eight cores to itself it was still blind
for seconds without a fault, and for 36 s while a peer returned, although it had idle cores.

## What was changed

No change was measured alone. The runs are cumulative, one each, and also contain the smaller predictors of slow streams.
A share is of a twin's CPU profile before the change.

| Run | Cause | Change |
| --- | --- | --- |
| 1 | The audit hashed streams on every entry: 3.7% at 30 sites. | It hashes 32 streams per entry. |
| 1 | Maintenance visited every device: 5.7%. | It visits those that are due. |
| 1 | Every apply job grew a new goroutine's stack: 1.7%. | A pool runs the jobs. |
| 1 | An idle site committed ten entries a second, for its clock and for heartbeats' barriers. | The interval is 2 ms per replica of the node, up to 1 s. Heartbeats and health checks confirm the quorum without an entry. |
| 2 | Every site's decoding could take all cores. | `twin.Scheduler` gives decoding three quarters of the cores, in turns. |
| 2 | Hundreds of sites took snapshots at once. | A queue takes two at a time, at 32 MiB/s. |
| 2 | Garbage collection: 4.9%. | The heap grows by 50% between collections instead of 25%: 2.4%, and 1.4 GB more. |
| 2 | Point reads: 28%. The Go client combined them only within a site. | It combines them across sites. |
| 3 | Each envelope of a peer took the node's mutex. Envelopes waited 0.3 to 1.5 s although no stall was long, which caused 1,700 elections. | Envelopes join the inbox, which is processed in batches of up to 3 ms. |
| 4 | A returning twin's catch-up filled the paths that carried the survivors' messages. | Catch-up has a budget of 12.5 MiB/s, and an eighth of that while the path has a queue. |
| 4 | A site that fell behind paid for a turn per entry. | Three or more queued jobs merge, up to 16 entries. |

The price of the longer idle interval: on a node with 500 replicas or more, an idle site's alarm timers fire up to 1 s late.

Two faults of availability needed no run:

- A shared stream was charged 32 KiB per site, and uses 13 kB with a shared encoder and 17.5 kB with its own. At 16 KiB a
  token gets 90 subscriptions to 300 sites instead of about 50.
- A subscription that named its sites opened a stream for each. More than 8 sites with the same twins now share one.

## Wrong guesses and rejected options

| Idea | Result |
| --- | --- |
| Pace the entries that carry commands | Sites make only 13 to 17 entries a second, mostly idle ones, and pacing would exceed backfill's limit of 35 ms on the apply delay. Written, and dropped without a measurement. |
| A process-wide count of decoding goroutines, which yield | Replaced by the scheduler, which also orders the waiting sites. |
| Turns of 500 µs | They starved the large sites: 10 s of blind time for 600 turbines in run 3. Turns last 5 ms. |
| More frequent snapshots, for a faster restart | About 2.7 TB of writes a day (calculated). |
| Idle sites were still busy after run 1's change | The harness's polling of `/servingz` caused ten entries a second on every site. That endpoint now takes one barrier without an entry. |
| The failed reads of `gray-peers` are a fault of the twins | They are the harness's direct reads at the twin that is cut off from both peers for 15 s, which must refuse. Of about 900 in a repetition, 877 say that it has no leader and no contact. Blind time is 0. |
| `GetValues` over 1,000 sites stays incomplete for 8 s after a kill | Not reproduced with active sites: all 13 polls across a kill were complete, within 0.57 s. The old script's sites had no data, which by the code gives `not_found`. |

## What remains

- One mutex still serializes a node's sites, and barriers are still per site, although aligned and batched.
- With 1,000 small sites, the profile has 18% under that mutex, 14% in `Apply`, 11% in polling link sessions, 9% in
  DTLS, 8% in Go's scheduler and 6% in garbage collection.
- A returning twin replays its log on about 6 cores, with stalls of 0.45 s.
- A single site of 600 turbines gained nothing: 0.64 to 0.66 cores per twin with its readers, against 0.63 to 0.65.
