# A wildcard skipped a listed channel that was once an expression rule

**Found by:** an independent, model-made test of the alarm fixes against a4617861, on real processes with simulated data.

**Symptom:** `fault_* != 0` did not cover `fault_oil` after that expression had moved from a rule to the channel list.

**Reproduction:** `rule-wildcard-skips-listed-computed-channel`.

**Cause:** The twins remember the name and expression of former rules, for devices that still compute them. Nothing told them that
a list had taken the pair.

**Fix:** The plan's watched channels now include the listed computed ones. The twins forget a former rule's channel once the plan
has its name without an expression rule.

**Rejected:** Forgetting the pair when no device has it would miss a move within one revision, which need not change a device's
list.

**Test:** `TestWildcardSelectsAListedChannelThatWasAnExpressionRule` and `TestListedComputedChannelIsWatchedWithoutARule`.

**Cost:** The next `apply` of a plan with computed channels changes the twins' settings. An operator's rule that names such a
channel is undetermined on a device that lacks it yet, like a planned one.
