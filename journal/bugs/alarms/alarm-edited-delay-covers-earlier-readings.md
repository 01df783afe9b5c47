# An edit that started a delay covered earlier readings

**Found by:** a review of the fix for edited rules.

**Symptom:** An excursion between the last live value and the edit was evaluated by the edited rule, and missed.

**Cause:** The delay replaced the former revision's run, so that revision had to end at the live value.

**Fix:** The delay is kept apart, and continues only if the next reading follows the edit.

**Test:** `TestEditThatStartsADelayHidesNoEarlierExcursion`. `TestDelayOfAnEditedRuleStartsAtTheLiveValue` covers the
former purpose.

**Cost:** One optional run per alarm in the state.

**What failed:** At first that delay also ran across rows that waited for backfill, and raised false alarms in the
simulation. A run now records such a gap (`TestDelayOfAnEditedRuleRestartsAtAGap`).
