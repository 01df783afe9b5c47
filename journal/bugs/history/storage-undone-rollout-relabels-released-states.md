# An undone renumbering renamed the expired states of 0.5.0

**Found by.** An independent, model-made test of the fixes to history. The reproduction is
`storage-undone-rollout-relabels-released-states`. The fix of `client-renumbered-states-relabel-history` caused it.

**Symptom.** After a renumbering and its undoing, an expired hour of `Running` read as `Fault`.

**Cause.** Rollups of 0.5.0 state no numbering, and took the list that was the first to end after them. A list loses its
end when it is used again, so the undone list was the only one that had ended.

**Fix.** They take the oldest list that had not ended. That alone would fail if an *older* list is rolled out and undone,
so the first round after the upgrade also stores the choice in the expired files of channels with several numberings.

That guess was still wrong for a late import, and [has been replaced](released-states-get-a-guessed-name.md).

**Test.** `TestExpiredStatesWithoutANumberingSurviveAnUndoneRolloutOfAnEarlierList`.
