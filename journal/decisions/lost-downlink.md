# Keeping `high` current without a downlink

All data is simulated.

## The problem

With only the downlink lost, the gateway declared the link down after 1.5 s and the devices spooled. The site was blind until the
repair, although every packet that it sent would have arrived.

## Ages can remain upper bounds, for a while

An age needs a lower bound of the cluster time at which a sample was taken. The uplink cannot supply one: an arrival proves only
that the sample was taken *before* it, and the packet may have waited anywhere. The last exchange with shore does, if the clocks
drift apart by at most 1,000 ppm, which every age already assumes. The bound then loses 1 ms a second. The existing extrapolation
does this, so no new rule on time was needed.

The oldest fresh value is 0.5 s between frames, plus 300 ms of delay counted twice, plus about 50 ms of batching. That leaves 0.85 s
of the 2 s limit, or 14 minutes. In a simulated outage of 20 minutes, 16% of the time was flagged, which fits a start after 13. After that the values still arrive, and are flagged. Nothing can do better without a
second source of time. A new era or epoch refuses the frames, as it refuses any late one.

## Options

| Design | Verdict |
| --- | --- |
| Continue the segments, and send each block three times or with parity | Not built. One block that is lost anyway ends its lanes for good, unknown to the gateway. The windows of blocks, chunk indexes and handles fill within minutes. An outage of both directions looks the same, and would leave all those frames to be resent before a fresh one. |
| The same with a keyframe every few seconds | Not built. It keeps the windows, and a loss still costs those seconds. |
| **Each frame is a segment of its own, outside the flows** | Chosen. A loss costs one interval, and neither end keeps state. |

A one-way frame is what a device sends when the link returns, after which it abandons the segment. Shore cannot tell that from a
link that returns twice a second and loses the acknowledgement, so the twin, the gaps and the alarms needed no change. P3 holds
because no row is ever confirmed.

The frame names its device in full. A handle would save about 14 bytes, but a late frame could then start a segment of the device
that has the handle next. Its checksum would fail, but its segment number would still outrank that device's own.

## Result

| | Before | After |
| --- | --- | --- |
| Real processes, 30 turbines, 30 s without a downlink: `high` flagged stale | Until the repair | At most 0.7 s in 11 runs |
| Simulation, 8 turbines, 45 s, also on change and with the leader or the gateway killed: blind | Until the repair | At most 0.1 s |
| Simulation, 600 turbines in a storm, 20 s | Until the repair | Never blind or flagged |

## What it costs

- An outage of 2.5 to 10 s now ends the segments, which [costs 2 to 3% of a run's bytes](device-outage.md) and is 0.2 s fresher.
- A device must assume that its one-way frames were served. If a restore sets cluster time back, its as-of floor is then the end of
  the outage instead of its start. Two random seeds found this. In one, the floor also excluded the very sample that had set it,
  which is now sent again.
