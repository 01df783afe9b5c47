# A raise that was dated back before its silencing needed no acknowledgement

**Found by:** an independent test of alarms.

**Symptom:** An excursion began in an outage, before `alarm suppress`, and outlasted the outage. After `alarm
unsuppress` the alarm was normal.

**Cause:** Only a late raise was compared with the time of the silencing, and a correction was not.

**Fix:** A correction is too. If the silencing has already ended without a notice, the correction is one.

**Test:** `TestRaiseThatIsDatedBeforeItsSilencingNeedsAnAcknowledgement`.

**Cost:** None.
