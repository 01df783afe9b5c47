# A Sparkplug host lacked the last samples of a removed channel

**Found by:** an independent test of the connectors.

**Symptom:** After a reload that removed a `low` channel, up to half a second of its samples never reached the host.

**Cause:** Those rows arrive as backfill after the new channel list. The publisher read the range once, before them.

**Fix:** [Repeated searches](sparkplug-stale-device-omits-removed-channel.md) replace that read.

**Test:** `TestRemovedChannelOfAStaleDeviceIsBackfilled` covers the search. Only the reproduction has the race.
