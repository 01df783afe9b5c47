# A narrowed rule dropped earlier excursions

**Found by:** an independent test of the fix for edited rules.

**Symptom:** A stream had an excursion during an outage, and an edit then took it out of the rule. Backfill raised
nothing.

**Cause:** The edit removed the alarm with its former revisions.

**Fix:** The alarm is retired, with a present revision that has no rule, until its earlier readings have arrived.
Operators see it only while it is unacknowledged or silenced, and it causes no `device` or `link` alarm.

**Test:** `TestNarrowedRuleCoversOnlyEarlierReadings`, `TestStreamThatReturnsToItsRuleHasNoRaiseInBetween`.

**Cost:** Narrowing a rule no longer removes an unacknowledged alarm, because a channel that is renamed with its rule
looks the same.

**What failed:** At first backfill without the former guard was accepted, and the simulation missed an excursion near the
threshold. Such backfill is now sent again (`TestBackfillThatLacksTheGuardOfANarrowedRuleIsSentAgain`).
