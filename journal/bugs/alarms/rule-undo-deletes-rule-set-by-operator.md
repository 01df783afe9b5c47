# `rollout undo` deleted an operator's rule

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** A plan adopted the name of a critical rule. After the undo the site had no rule.

**Reproduction:** `rule-undo-deletes-rule-set-by-operator`.

**Cause:** A planned rule overwrote the operator's, and the next plan deleted all planned ones.

**Fix:** A planned rule keeps the rule that it overrides, which returns when the plan drops the name. Both `rule_set` events say
so.

**Rejected:** A warning in `rollout` would still lose the rule.

**Test:** `TestOperatorsRuleReturnsWhenThePlanDropsItsName`.

**Cost:** To be rid of such a rule, drop it from the plan and then run `alarm rule remove`. It needs the capability
`alarm-episodes`.
