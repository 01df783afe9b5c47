# The chatter of a former rule absorbed the first raise of the edited one

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** After the advised edit, a real excursion was only a transition in an acknowledged summary.

**Reproduction:** `rule-former-chatter-hides-edited-rule`.

**Cause:** An episode covered every onset in its time.

**Fix:** An episode covers only raises of the revision, severity and message that began it. Any other one settles it, and is
reported singly. That holds for late raises too.

**Rejected:** Settling at the edit would demand an acknowledgement of an alarm that the edit clears in the same entry, and would
miss episodes in backfill.

**Test:** `TestChatterOfAFormerRuleAbsorbsNoRaise`.

**Cost:** An edit that does not end the chatter gives a new burst of single raises. It needs the capability `alarm-episodes`.
