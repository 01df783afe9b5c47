# An edited expression rule judged the former expression's result

**Found by:** an independent, model-made test of the core, on simulated data. 0.5.0 has it too.

**Symptom.** A rule's `oil > 90` became `oil > 70`, with `oil` at 80 and sampled every 10 minutes. If the device had its list before the site had the rule, the alarm stayed `normal`.

**Cause.** A computed channel's live value outlasted an edit of its expression, [like a code](../history/core-renumbered-states-keep-live-code.md), and the edited rule evaluated it.

**Fix.** `CanHoldValueOf` compares the expression. The value is `no_data`, and the alarm undetermined, until the next result. The twin does so with `rough-losses`.

**Test.** `TestResultEndsWithAnEditOfItsExpression`; the reproduction is `core-edited-expression-rule-judges-former-result`.

## Nested expressions

An independent, model-made test of that fix found `fixes6-edit-keeps-nested-result`, which 0.5.0 has too. After an edit of the innermost of three expressions, the outermost gave
new good results from the middle one's former value. The device now ends every result whose meaning has changed at any depth, as it already did for rates and means
(`TestEditOfAnInnerExpressionEndsTheResultsThatDependOnIt`). Its readers are `no_data` until the inputs' next sample.

The middle channel's live value stays. It is right at its as-of time, like a measured value after an edit of its `scale`.
