# A column such as `Logger (V)` was refused as a second machine

**Found by:** an independent test of [an unreleased fix](source-constant-asset-hides-changing-device.md), which
caused it.

**Symptom:** The input ended at the first change of that column, although it named one turbine.

**Cause:** Every field with a machine's word in its name was compared.

**Fix:** A further field is not if it has a physical unit or a word such as `N/A`, nor a `Machine` after a
turbine.

**Test:** `machines.txt` in `internal/schema/record/testdata`.

**Cost:** None.
