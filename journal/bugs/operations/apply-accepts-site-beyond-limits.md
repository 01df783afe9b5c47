# `apply` accepted a site beyond its limits

**Found by:** an independent, model-made reading of the limits.

**Cause.** `apply` checked only the guards of planned rules, while `alarm rule set` also checks the number of alarms. Nothing compared the
number of devices with the connections that a gateway accepts, so the last ones would have been refused on site.

**Fix.** Both commands share one check, and `apply` counts a site's devices. The limit on the number of rules stays with `alarm rule set`: 0.5.0 has
tested plans with more, and a plan's size limits them.

**Test.** `TestApplyRefusesASiteBeyondItsLimits`.
