# A restarted Sparkplug publisher never backfilled a removed device

An independent, model-made test of the connectors removed a device while the publisher was down. The host never got the device's saved
samples of that time. Its reproduction is `consumer-sparkplug-restart-drops-removed-device`.

**Cause.** The state file's entries waited until the subscription listed their device, and the search skipped any device that fleet health
did not report.

**Fix.** After the first snapshot, each remaining entry becomes a device without live channels. Its samples go to `Former/` metrics, like
those of a removed channel.

**Test.** `TestRestartBackfillsADeviceThatHasLeftThePlan`.

**Cost.** Such a device is searched every 10 minutes for as long as the state file lists it.
