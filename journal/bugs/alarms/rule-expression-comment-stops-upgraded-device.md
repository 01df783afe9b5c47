# An upgraded device exited on a deployed expression

**Found by:** an independent, model-made test of the alarm fixes against a4617861, on real processes with simulated data.

**Symptom:** A device with the planned rule `x - y > 20 /* limit */` exited at its first start with the new release, and recorded
nothing.

**Reproduction:** `rule-expression-comment-stops-upgraded-device`.

**Cause:** The refusal of misread expressions was part of compilation, so it applied to deployed lists too. It also refused `/*
*/`, which has only one meaning.

**Fix:** `/* */` is a comment again. An expression with `//` or a bare name such as `x-y` compiles, but every result is a sensor
fault, and the device logs a warning. Only `apply` refuses it.

**Rejected:** Evaluating a deployed expression as before would keep `word // 256` a wrong, good value.

**Test:** `TestAmbiguousExpressionFailsOnlyItsOwnChannel` and `TestAmbiguousExpressionIsRefusedByApplyAndReadByADevice`.

**Cost:** Where a4617861 happened to read such an expression as its author meant, the channel is bad and its alarms are
undetermined until it is rewritten.
