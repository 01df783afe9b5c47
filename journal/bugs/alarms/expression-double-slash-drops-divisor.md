# `word // 256` gave the dividend

**Found by:** an independent, model-made test of input files.

**Symptom:** A computed channel had 1029 as a good value, in place of 4.

**Reproduction:** `expression-double-slash-drops-divisor`.

**Cause:** The parser takes `//` and `/*` for the start of a comment.

**Fix:** Both are refused outside quotes, with the advice `floor(a / b)`.

**Test:** `TestMistakesAreNamed`.

**Cost:** A device whose list has such an expression does not start until it is corrected. `apply` names it.
