# Expired states of 0.5.0 got a guessed name

**Found by.** A model-made test, which stood in the README as an expected failure.

**Symptom.** A row with the code 1 was imported after a renumbering, with an earlier timestamp. It read as `Fault` instead of `Running`.

**Cause.** The files of 0.5.0 state no numbering, and a read took the oldest list that had not ended. Under a4617861, a row that was backfilled before
the renumbering and one that was imported after it left the same lists and the same file, so no rule can tell them apart.

**Fix.** Such a rollup gets each name that is possible, as in `Fault or Running`, and keeps lacking its numbering when it is written again. Codes on which the lists agree keep
their one name. The first round after the upgrade records the device's lists, so later rollouts add no doubt. Once a list has expired, such a rollup has the number.

**Tests.** `TestExpiredStatesWithoutANumberingKeepTheNamesOfALateImport`, `TestStateWithoutAKnownNumberingHasAllOfItsPossibleNames`.

**Cost.** All windows from before a renumbering under 0.5.0 have such names, if their samples had expired by the upgrade. Expired files are no longer written again at the upgrade.
