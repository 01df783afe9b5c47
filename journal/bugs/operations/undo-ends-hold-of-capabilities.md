# `rollout undo` ended `hold_capabilities` without asking

**Found by:** an independent, model-made test of the fixes to the operator's tools: `fixes8-undo-drops-hold`.

**Symptom.** After an upgrade under the hold, an undo without `--yes` succeeded. The capabilities became active, and 0.5.0 was refused for good.

**Cause.** The previous plan lacked the key, and the list of irreversible effects did not have its removal.

**Fix.** An undo or an overwrite that ends the hold asks first. An edit of the plan does not, since it states that intent. The cost is a `--yes` in such a script.

**Test.** `TestUndoAsksBeforeItEndsTheHoldOfCapabilities`.
