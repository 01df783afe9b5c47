# `word // 256` gave the dividend

**Found by:** an independent, model-made test of input files.

**Symptom:** A computed channel had 1029 as a good value, in place of 4.

**Reproduction:** `expression-double-slash-drops-divisor`.

**Cause:** The parser takes `//` and `/*` for the start of a comment.

**Fix:** `apply` refuses `//` outside quotes and `/* */` comments, with the advice `floor(a / b)`.

**Test:** `TestAmbiguousExpressionFailsOnlyItsOwnChannel`.

**Cost:** A deployed channel with such an expression has only faults until it is corrected. `apply` names it.
