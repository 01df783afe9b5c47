# A planned rule that came with a corrected unit took the former one

**Found by:** an independent, model-made test of the operator's tools, with simulated data: `operator-new-rule-keeps-former-unit`. 0.5.0 has it too.

**Symptom.** One rollout changed a channel from `K` to `degC` and added `y > 65`. Both commands succeeded, and the rule stayed undetermined for good. The undo of
a change of unit was refused.

**Cause.** The twins take the rules before the devices take their lists, and gave the rule the unit of the list that was still registered. `apply` assumed the planned one.

**Fix.** If any present or archived list has a selected channel in another unit, `apply` writes the planned unit into a new or edited condition. That also covers
offline devices, `--devices`, undos and restores, and works with twins of 0.5.0.

**A regression.** At first, unedited rules were completed too. That is an edit, so adding a site with another unit restarted a delay on an unrelated site, and an excursion was
never raised. A model-made test of this fix found it (`fixes8-other-site-restarts-delay`). A condition now stays as the previous revision has it
(`TestUneditedRuleKeepsItsTextWhenAnotherListHasAnotherUnit`). A rule that has taken the wrong unit under 0.5.0 therefore needs its unit written into the plan.

| Option | Why not |
| --- | --- |
| State the unit in every rule | The upgrade would edit every such rule, which restarts its delays. |
| Record changed units in the directory's state | It would miss earlier changes, and 0.5.0 refuses unknown keys there. |

**Cost.** Such a condition shows the unit. `apply` reads the archived lists if a rule has no unit.

**Limit.** A new condition whose channel has no unit in some list stays as it is, since a stated unit would exclude that stream, as on a device that `--devices` holds back
(`fixes8-added-unit-blinds-held-back-device`, a second regression; `TestNewConditionStatesNoUnitIfADeviceCanStillHaveNone`). It can still take a former unit, and is then undetermined with `other_unit`.
A completed condition loses its unit when it comes to select such a stream, which restarts its delays once (`TestCompletedRuleIsNotEditedByAStreamWithoutAUnit`). Keeping
the unit would leave that stream without an alarm for good.

**Test.** `TestNewRuleStatesTheUnitIfAnEarlierListHasAnother`, `TestOnlyAnUndoChangesTheUnitOfAThresholdThatStatesNone`, `TestNewRuleThatAlsoSelectsAStreamWithoutAUnitGetsThePlannedOne`.
