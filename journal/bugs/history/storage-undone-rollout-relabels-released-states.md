# An undone renumbering renamed the expired states of 0.5.0

**Found by.** An independent, model-made test of the fixes to history. The reproduction is
`storage-undone-rollout-relabels-released-states`. The fix of `client-renumbered-states-relabel-history` caused it.

**Symptom.** After a renumbering and its undoing, an expired hour of `Running` read as `Fault`.

**Cause.** Rollups of 0.5.0 state no numbering, and took the list that was the first to end after them. A list loses its
end when it is used again, so the undone list was the only one that had ended.

**Fix.** They take the oldest list that had not ended. That alone would fail if an *older* list is rolled out and undone,
so the first round after the upgrade also stores the choice in the expired files of channels with several numberings.

**Still open.** The files lack the facts for three cases: the time of a list between two uses of an older one under
0.5.0, the first 10 minutes of a list under 0.5.0, and a device that has reused the index of an expired list.
Nor can any rule name a late import (`TestExpiredStatesWithoutANumberingKeepTheNamesOfALateImport`). Under a4617861, one row with the code 1 was
backfilled before a renumbering, and in a second run imported with the same timestamp after it. Both left the same lists, no frames, and one file
of rollups with the same hash of its contents, although the code meant `Fault` in one and `Running` in the other. Omitting the names would be
true, but for every expired window before a renumbering, since a file does not tell which of its rows were late.

**Tests.** `TestRollupsWithoutANumberingTakeNoListThatWasUndone`,
`TestExpiredStatesWithoutANumberingSurviveAnUndoneRolloutOfAnEarlierList`.

**Cost.** Those files are written once more after the upgrade.
