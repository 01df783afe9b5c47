# A Sparkplug host lacked a channel that was never live

**Found by:** an independent test of the connectors.

**Symptom:** A channel was renamed twice in one outage. The host got no sample of the middle name.

**Cause:** The publisher knew channels only from its subscription.

**Fix:** [Each search](sparkplug-stale-device-omits-removed-channel.md) takes the channels from `ListStreams`. One without a
live sample is needed from the publisher's first start.

**Test:** `TestChannelThatWasNeverLiveIsBackfilled`.
