# An edited expression rule judged the former expression's result

**Found by:** an independent, model-made test of the core, on simulated data. 0.5.0 has it too.

**Symptom.** A rule's `oil > 90` became `oil > 70`, with `oil` at 80 and sampled every 10 minutes. If the device had its list before the site had the rule, the alarm stayed `normal`.

**Cause.** A computed channel's live value outlasted an edit of its expression, [like a code](../history/core-renumbered-states-keep-live-code.md), and the edited rule evaluated it.

**Fix.** `CanHoldValueOf` compares the expression. The value is `no_data`, and the alarm undetermined, until the next result. The twin does so with `rough-losses`.

**Test.** `TestResultEndsWithAnEditOfItsExpression`; the reproduction is `core-edited-expression-rule-judges-former-result`.
