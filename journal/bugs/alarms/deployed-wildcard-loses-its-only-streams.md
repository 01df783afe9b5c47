# The upgrade took the only streams of a deployed wildcard rule

**Found by:** a model-made review of [the fix that caused it](rule-wildcard-matches-expression-rule.md).

**Symptom:** Under 0.5.0, `fault_* != 0` watched the channels of expression rules. Once `alarm-episodes` was active it had no stream, and no alarm.

**Cause:** The activation made every wildcard skip those channels.

**Fix:** The activation marks each rule that matches only such channels on all devices. It keeps them until its pattern is edited.

**Rejected:** Deciding it per device without state would bring the false alarms back on a device that lacks the rule's other channels.
Deciding it per site at each registration would rebind all devices whenever one registers.

**Test:** `TestDeployedWildcardThatMatchesOnlyExpressionRulesKeepsItsAlarm`.

**Cost:** One flag per rule in the alarm state of version 7. A site that starts empty under a plan of 0.5.0 has no device at the activation, so
its rules got no mark, until [a later fix](operator-activation-disables-wildcard-rule.md). The new `apply` refuses such a rule.
