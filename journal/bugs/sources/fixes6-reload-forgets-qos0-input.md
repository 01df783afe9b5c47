# After a reload, an outage did not end a slow input with QoS 0

**Found by:** an independent, model-made test of [a fix](sources-outage-hides-slow-input-change.md), on simulated data (`fixes6-reload-forgets-qos0-input`).

**Symptom:** Results kept the input's former value for its interval, if a reload or a restart lay between its last message and the outage.

**Cause:** Only the running source knew that the channel's messages had QoS 0.

**Fix:** `mqtt-origins.json` keeps that for the channels with an `interval`.

**Test:** `TestOutageAfterARestartLosesTheSamplesOfQoS0`.

**Cost:** A write of that file whenever such a channel's QoS changes.
