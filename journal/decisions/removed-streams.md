# Streams that leave

## Problem

A device that was deleted from the plan kept farm power and the alerts stale for ever, because twins never saw the plan.
After a rename, `*/power > 2000` covered fewer turbines without a word, and the old name's guards could not be removed.

## How twins learn of a deletion

All options but the last were rejected on paper.

| Option | Why not |
| --- | --- |
| Remove a device after long silence | A failed turbine would vanish from the alerts, which is when they matter. |
| Each node filters by its own configuration | Replicas would differ during a reload, and cursors assume equal logs. |
| Replicate the list of planned devices | A new device would be invisible until a twin reloads. Adding one needs no reload. |
| Replicate the deleted names, with the topology's generation | Chosen. One reload is enough, and a node with an older plan cannot undo it. |

A removed device is only hidden. A gateway that has not reloaded still carries it, and what is acknowledged must be
stored. A restore resets the generation, because a new deployment counts from 1.

A field for removed devices was added to `SubscribeResponse` and taken out again. A subscriber that misses that message
needs the snapshot to tell it anyway, so a removal sends a snapshot and there is one mechanism. The price is one `missed`
log entry per removal.

## Former channels

Naming every former channel that a pattern matches would leave `*/*` undetermined for ever after any rename. They are
named only for a device that would otherwise drop out of the result. An aggregate is then stale until the patterns change.
That is a nuisance for a sensor that was removed on purpose, but farm power without one turbine is a wrong number.
