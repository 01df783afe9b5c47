# Directives apart from acknowledgements

## The problem

Two guard commands on 6,000 streams stalled the site until the gateway was restarted. Rejections and directives shared one
replicated byte stream, and a commit counted only once the gateway held all of it. The gateway confirmed that stream in
reports, of which at most 16 could be unsaved, and a report was saved by a commit. So a stream longer than 16 confirmations
and one lost datagram closed a cycle. Its size also followed history: 8 guards on 48,000 streams in 8 commands are 14 MB of
directives for a state of 3 MB, which all three replicas sent.

## Options

Only the last was built; the others were decided by argument.

| Design | Verdict |
| --- | --- |
| Keep the stream, and exempt confirmations from the limit | Ends the deadlock, but "saved" still waits for megabytes. |
| The set of rejected flows in every acknowledgement | Needs no stream, but a mass rejection does not fit 522 bytes, and a truncated set cannot vouch for any commit. |
| The gateway fetches directives when an acknowledgement announces them | One more round trip for every guard and every registration. |
| A smaller directive, with channels grouped by equal thresholds | 80 bytes per device for uniform guards, but nothing for thresholds that differ by channel, which is the realistic case. |
| **Present state per flow, pushed under a standing request, in compressed batches** | Chosen. |

Shore keeps one item per open flow, so nothing has to be confirmed through the log. Requests travel in packets, outside blocks,
so a download never waits for a commit. zstd over a batch finds what devices have in common without the link knowing what a
directive is. Rejections and codec models use the same mechanism, before and after the directives.

One trap showed on paper. A batch can arrive after its flow's handle has been given to another device, which would then apply
a stranger's guards. The acknowledgement that frees a handle announces a serial at or above every item of the old flow, so a
flow ignores items up to the serial announced at its start.

## Results

600 simulated turbines in virtual time, 4 Mbps, 8 guards on each of 48,000 streams in one burst:

| | All applied after | Extra downlink | Extra uplink | `high` lag p99, maximum |
| --- | --- | --- | --- | --- |
| No guards | | | | 430, 432 ms |
| Guards | 2.2 s | 13 kB | 405 kB | 432, 502 ms |
| And the gateway killed 0.4 s later | 2.4 s | 20 kB | 347 kB | 430, 520 ms |

On real processes the maximum was 495 ms at the burst and 514 ms at a later kill. 3 MB that do not compress delay no
acknowledgement. An object of 400 kB takes 4.3 s at 4 Mbps and 76 s at 100 kbps, with no delay to acknowledgements or directives.

## What failed

The test case was 400 kB on a downlink of 256 kbps under an uplink of 4 Mbps.

| Attempt | Symptom | Fix |
| --- | --- | --- |
| A download moves when its replica falls silent | The first replica went on sending. Not done in 40 s. | End a download when a part of it still arrives. |
| Halve the rate on a queue, double it otherwise | 38 s, and directives took 3 s, because it overflowed again and again | Fall to half of the measured rate once, then take 5% steps. |
| Request every hole each round trip | 43 s: holes that were in flight came twice | Request only holes below the last part that arrived: 25 s, and 20 s with the steps. |
| "No prompt acknowledgement" means a queue | Under loss a period had none at all, and the rate fell to its floor | At least one, and all delayed. |
| 12 holes per request | 1 MiB at 5% loss was limited by repair | 44. |

The first overshoot on such a downlink still delays acknowledgements by its queue, once.

## Showing a stall

A report cannot tell shore that reports are stuck. The gateway sets a bit in its packet headers instead, after 10 s in which
replicas answer and no report is saved. Shore could have used the age of the last report, but then a one-way outage would take
all three twins out of a load balancer.
