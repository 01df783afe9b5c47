# A Sparkplug host lacked a removed channel of a stale device

**Found by:** an independent test of the connectors.

**Symptom:** A channel was renamed in an outage, and the machine then stopped. The old name's samples never reached the host.

**Cause:** The publisher took the end of a removed channel from the next fresh sample of the device.

**Fix:** That inference is gone. The publisher searches history for the samples of every channel that is not born, at
intervals that grow to 10 minutes. It also searches once after a device has disconnected.

**Test:** `TestRemovedChannelOfAStaleDeviceIsBackfilled`.

**Cost:** One `ListStreams` per device and search.
