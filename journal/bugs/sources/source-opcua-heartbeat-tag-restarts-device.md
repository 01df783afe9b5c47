# A tag with a heartbeat restarted the device at each movement

**Found by:** an independent test of the connectors.

**Symptom:** In 48 s, a Sparkplug host saw 8 deaths of a healthy device. No release had this bug.

**Cause:** Any six regular changes replaced the tag's period, and with it the channel's interval.

**Fix:** Changes without a repeated value shorten a period only after a minute.

**Test:** `TestMovementKeepsThePeriodOfAHeartbeat`.
