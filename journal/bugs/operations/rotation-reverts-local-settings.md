# `rollout rotate` wrote a former Alertmanager password

**Found by:** an independent, model-made test of the operator's tools: `operator-rotation-reverts-local-settings`. 0.5.0 has it too.

**Symptom.** After an `apply` that changed only that password, a rotation wrote the former one into the twins' directories, and asked to install them.

**Cause.** Local keys are in no revision, so that `apply` made none and archived no plan. A rotation, an undo and an overwrite render from the archive.

**Fix.** Every `apply` archives its plan, under the number of the applied content. There is no cost.

**Test.** `TestRotationKeepsAChangeOfTheLocalKeysAlone`.
