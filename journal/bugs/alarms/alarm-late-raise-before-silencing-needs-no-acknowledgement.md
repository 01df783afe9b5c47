# A late raise from before shelving demanded no acknowledgement

**Found by:** an independent test of alarms.

**Symptom:** The alarm was `normal` after the shelving, although nobody had seen the excursion.

**Cause:** Silencing applied by the time of arrival.

**Fix:** A late raise with a time before the silencing leaves the alarm unacknowledged when that ends.

**Test:** `TestLateRaiseFromBeforeSilencingNeedsAnAcknowledgement`.

**Cost:** One time per alarm in the state.
