# A Sparkplug host got no backfill of a channel that fell silent in an outage

**Found by:** an independent test of the connectors.

**Symptom:** A simulated source stopped sending one channel during a link cut, and its device was reloaded. History had
the channel's last 151 samples, and the host had none of them.

**Cause:** Only a later live sample ended a missed range. The search for other samples skipped every listed channel of a
device that had a fresh one.

**Fix:** A channel's rows are its lane's. The query for a missed range therefore also selects that lane's channels without
a later live sample, and the search covers each stale channel from its lane's newest live sample on. Searching from the
channel's own last sample was rejected: each search would decode the whole lane again.

**Test:** `TestSilentChannelOfAFreshDeviceIsBackfilled`, with the fresh channel on the same lane and on another.
