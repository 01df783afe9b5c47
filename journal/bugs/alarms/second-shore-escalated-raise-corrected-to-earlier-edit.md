# A late critical raise was corrected to the time of an earlier, low edit

**Found by:** an independent, model-made test of the alarm fixes, on real processes with simulated data.

**Symptom:** During one excursion in an outage, a low rule got another threshold at 6 s, and became critical at 14 s. The critical
raise was `corrected` from 14 s to 6 s.

**Reproduction:** `second-shore-escalated-raise-corrected-to-earlier-edit`. The fix of `rule-outage-hides-raised-severity` caused it.

**Cause:** `mergeDecisions` took the threshold edit's decision, which has no raise, for the true start of the later raise.

**Fix:** With `alarm-episodes`, a raise is not corrected to a less severe decision that only continues the excursion.

**Rejected:** Refusing every less severe decision would also drop the correction of a live raise to its excursion's true start.

**Test:** `TestMoreSevereRaiseIsNotCorrectedToAnEarlierEdit`.

**Cost:** None.
