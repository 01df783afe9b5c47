# Fleet health within 1 kbps

## Problem

Six of 600 turbines could be silent without an alert, because the only alert was on 1% of the `high` streams. A planned
turbine that never connected appeared nowhere, and a source's error was only in that turbine's log. Every byte on the
link counts against the minimum link rate, so the report had to stay within 1 kbps for 600 devices.

## What crosses the link

Shore already sees every frame, so last heard, bits per second, the channel list and the channels without data cost
nothing. The plan is in the twins' configuration. Only the version, source error, clock skew, spool fill and the rows
pending and lost are sent, with the connection itself: a device whose lanes are all shed sends no frame but is healthy.

## Options

The first two were rejected by arithmetic and not built.

| Option | Figures | Verdict |
| --- | --- | --- |
| A periodic record from each device | About 20 bytes each, so one per 96 s; a 100-byte error stretches that to 8 minutes | A single fault is late, and a quiet site pays the full 1 kbps. |
| A message on the device's control segment, on change | A common source failure makes 600 devices send 60 kB at once, 3.75 s of a 128 kbps link, ahead of `high` | Only the gateway can ration a site. |
| The gateway compares each device with what shore was told | Below | Chosen |

The gateway holds a token bucket of 100 bytes a second and no queue, so a value that changes again before its turn is
sent once. Changes follow the status in the gateway's report, which is already reliable, and add no byte when there is
none. Faults go first. Versions and pending rows cost four times their size while the link has no spare capacity,
because a storm changes the pending rows of every widened device all the time.

| Case, 600 simulated devices | Health payload | Source |
| --- | --- | --- |
| No change | 0 | `TestHealthStaysWithinItsRateAndConverges` |
| Every device has a new error each second | 0.70 to 0.81 kbps | the same |
| Pending rows rise everywhere under overload | At most 0.21 kbps | `TestUrgentHealthPassesRoutineChangesUnderOverload` |
| A storm on 128 kbps | 0.23 kbps on average, and 0.45 in the first 10 s | `twinsync simulate --workload storm --devices 600 --link-kbps 128 --skip-history`, with a temporary print of each report's size |

The price is delay when many devices change: after a gateway takes over, the 600 versions take two to nine minutes.
Frames show a device as connected meanwhile.

## Wrong guesses

- Spool fill was first the spool's size. Saved rows stay until their room is needed, so every spool ends up full. It is
  the share that unsaved rows take, of the size or of the retention.
- A channel without data was first one that is stale while others of its lane are fresh. That misses a source that stops
  altogether, and in a link outage it blames fast channels beside a slow one. It is one that has been stale for 15 s on a
  connected device.
- A newer status replaces one that is not queued yet. That is right for state, but it lost the changes, which are now
  carried over.

## Rows beyond retention

Each replica counts them by its own retention, but a directive must be equal on all replicas. The plan's retention
therefore enters the log with the removed devices, and directives state it. The device compares timestamps itself, so
the warning comes from the write concerned. A young site still keeps such rows until it has run for one retention, so
the warning is early there.
