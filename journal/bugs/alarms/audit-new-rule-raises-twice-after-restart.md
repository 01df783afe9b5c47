# A new rule raised a standing excursion twice

**Found by:** an audit of recorded replies.

**Symptom:** The journal had a raise, a clear from before the rule, and a second raise.

**Cause:** The rule's first value got the timestamp scope of a later start, so backfill of its own scope counted as
newer.

**Fix:** Without a live segment of the same start, the scope is marked unknown, and the timestamp orders that value.

**Test:** `TestNewRuleIgnoresBackfillBeforeItsFirstValue`.

**Cost:** none.
