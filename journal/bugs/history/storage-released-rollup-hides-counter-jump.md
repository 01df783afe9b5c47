# A meter's return from 0 counted as energy in the rollups of 0.5.0

**Found by.** An independent, model-made test of the fixes to history. The reproduction is
`storage-released-rollup-hides-counter-jump`.

**Symptom.** A meter at 5,000,000 kWh reported 0 across the edge of two rollups. The day had 5015070 ± 0.

**Cause.** Only a sealed rollup with a fall was rebuilt, and the one with the return has none. The search for excursions
saw no step within a rollup.

**Fix.** Sealed rollups are rebuilt under the same condition as live ones. Once the samples have expired, a rollup's
fall or jump takes part in that search. A rollup that doubles can also have risen steadily, so it counts as a jump only
if its samples are too few for that, or if the matching fall is hidden in a rollup too.

**Still open.** In expired rollups of 0.5.0, an excursion to another value than 0 can be missed if its fall
lies exactly between two rollups.

**Test.** `TestExcursionAcrossUndividedRollupsIsNoIncrease`.

**Cost.** The first read of a sealed window in which a counter doubles decodes its retained frames.
