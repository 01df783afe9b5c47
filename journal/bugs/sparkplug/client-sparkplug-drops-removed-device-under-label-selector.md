# Under a label selector, the host lacked the downtime of a removed device

An independent, model-made test of the fixes of the clients removed a device while the publisher was down. The host got none of its 100
simulated samples. Its reproduction is `client-sparkplug-drops-removed-device-under-label-selector`.

**Cause.** A removed device has no labels, so no selector matched it.

**Fix.** It keeps the channels that the state file lists as published.

**Test.** `TestTailsFollowThePresentLabels`.
