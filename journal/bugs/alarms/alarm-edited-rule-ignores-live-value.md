# An edited rule ignored the live value

**Found by:** an independent test of alarms and access control.

**Symptom:** A rule was corrected from `> 900` to `> 90`, and stayed `normal` at 120 degC until the next sample.

**Cause:** Only a new alarm evaluated the live value.

**Fix:** An alarm whose condition or deadband changes does too, if the value is fresh.

**Test:** `TestEditedRuleEvaluatesTheLiveValue`.

**Cost:** none.
