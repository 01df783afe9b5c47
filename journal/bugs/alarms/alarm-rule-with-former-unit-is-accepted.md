# `apply` accepted a rule that kept a former unit

**Found by:** an independent test of alarms.

**Symptom:** After one edit changed a channel to MW and its rule to `x > 5`, nothing was raised at 6 MW.

**Cause:** The check knew only a unit that the condition states.

**Fix:** `state.yaml` records the unit of each planned rule, and the check uses it. The API warns likewise, from the
rule in force.

**Test:** `TestApplyRefusesARuleThatKeepsAFormerUnit`.

**Cost:** The check starts with the second `apply` after an upgrade, because the first records the units.
