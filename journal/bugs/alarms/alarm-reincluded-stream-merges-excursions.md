# A stream that returned to its rule continued its earlier excursion

**Found by:** an independent test of the fix for narrowed rules.

**Symptom:** An excursion before the exclusion and one after it got one raise, with the earlier time.

**Cause:** Readings outside the rule decided nothing, so the active decisions around them were consecutive.

**Fix:** Such a reading is an inactive decision, which ends the excursion. It is not journaled as a clear, because no
rule has shown that the condition ended. An excursion that lasts through the exclusion is raised again, as it already
was after an acknowledgement.

**What failed:** At first that decision also counted as the newest one. Backfill from before the exclusion then no
longer set the state, which the simulation of edits reported.

**Test:** `TestStreamThatReturnsToItsRuleStartsANewExcursion`. `TestExclusionActsAsInTheVersionOfItsLog` and the
scenario `version4` cover the upgrade.

**Cost:** The alarm formats have version 5.
