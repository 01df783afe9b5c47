# `apply` accepted a wildcard that matched only expression rules

**Found by:** an independent, model-made test of the alarm fixes against a4617861, on real processes with simulated data.

**Symptom:** `fault_* != 0` beside the expression rule `fault_oil` was deployed without a word, and had no stream.

**Reproduction:** `rule-apply-accepts-wildcard-that-cannot-fire`.

**Cause:** Only the twins skipped the channels of expression rules. The check of a rule's reach counted them.

**Fix:** That check skips them too, so `apply` refuses the rule and `alarm rule set` warns. The message names a skipped channel.

**Test:** `TestApplyRefusesAWildcardThatMatchesOnlyExpressionRules`.

**Cost:** Such a rule that is already deployed had no stream from the activation of `alarm-episodes`, until [a later fix](deployed-wildcard-loses-its-only-streams.md).
