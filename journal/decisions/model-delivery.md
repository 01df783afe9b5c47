# Saving and delivering a trained model

## Problem

A model of our simulated turbine is 0.87 MB. A frame that names it can be decoded only by a replica that has it, in
every later read, repair and restore. Three replicas must agree on whether a frame is valid, so "the site has this
model" must be a function of the log. The downlink can be 100 kbps, and carries the acknowledgements.

## Into the log

A command is limited to 1 MB, and an entry of that size would delay the frames behind it. So a model goes in parts of 32 kB.

- *Parts in the Store, keyed by hash and offset.* Not built: a wrong part under a saved model's hash would overwrite it,
  and abandoned uploads would need their own cleanup.
- *The partial model in the state, and one Store value at the end* (chosen). The value is written only after its hash is
  verified. A snapshot during the 1.4 s of an upload is up to one model larger.

The proposer has no state. Every 50 ms it asks the state machine for the next offset and proposes that part. The same
loop therefore covers lost proposals, a failover, and a restore that removes the model again.

## What "known" means

The first guess was a resolver that looks in the Store. It is wrong in three ways, each of which makes replicas disagree.

1. After a restart the Store holds models of entries that are yet to be applied again.
2. Retention is a node's own setting, so replicas delete a model at different times.
3. A decoder keeps the last model that it resolved, and does not ask again. A replica that has restarted does ask.

So the state has a stage per model. *Retired* depends on the log alone, and new frames are checked against it after
decoding as well as in the resolver. Deletion follows later, and no output depends on it. A model that is known but
unreadable stops the replica, like any other failed read.

"Keep a model until retention has passed its last use" is not enough either: a span is deleted by the times of its rows,
which can be in the future, and a slow lane's span stays open for months. Each segment lists the models of its open span,
and closing the span raises each model's newest row time.

## To the devices

The directive names the model. It is part of a registration, which ends with the epoch, so no further rule is needed for a
restore: the cached bytes stay, and the permission goes.

Devices pull parts from the gateway, which answers one request of 32 kB per 10 ms tick. Pushing to 600 devices at once
would put 520 MB ahead of the heartbeats. The gateway serves the device that is nearest to the end, so each gains from
the model as early as possible, and devices that share a process need one download. Downloads from shore run in sequence,
so one that no device has asked for in 10 s is canceled: after a restore it would block the others for ever.

| Measurement, simulated data | Result |
| --- | --- |
| Start of the twins until the gateway has 0.87 MB, real processes, 4 Mbps, 1% loss | 12.6 s |
| Delivery of 0.3 MB during a storm on 100 kbps, virtual time | No keyframe; the 99th percentile of `high` lag within 100 ms of a run without; under 1.5 copies on the downlink |
| `demo`, 600 turbines, storm, two cores that other jobs also used: all processes in the busiest 10 s, cold and trained | 1.79 and 1.98 cores; the devices take 0.66 and 1.08 |

In that trained demo, `high` lag reached 2.2 s at the storm's peak, against 0.7 s cold. Two cores have no reserve, because
a device codes each frame with both predictors.

## Testing

The first random runs with models passed 120 seeds and proved almost nothing: in only 3 did a lane use a model at the end.
The codec prefers the adaptive predictor for a segment's first 300 scans, which was the whole run. Runs with models start
their faults 33 s later, and `TestRandomRunsUseModels` fails if no lane uses one.

The first real-process test trained on 1,000 rows of one synthetic channel. The model arrived, and the device never chose
it; nor did it for any of 30 such signals. The test replays a simulated turbine instead.
