# A hyphenated channel name was read as a subtraction

**Found by:** an independent, model-made test of input files.

**Symptom:** With the channels `current` and `current-1`, `current-1 * 2` gave 38 in place of 110.

**Reproduction:** `expression-hyphenated-name-is-subtraction`.

**Cause:** The parser knows nothing of the channel list.

**Fix:** An expression is refused if it has, outside quotes, the name of another listed channel that reads as a calculation. The
message gives both unambiguous forms.

**Rejected:** Preferring the name would silently change the result of a list that means the subtraction.

**Test:** `TestAmbiguousExpressionFailsOnlyItsOwnChannel`.

**Cost:** A deployed channel with such an expression has only faults until it is corrected. `apply` names it.
