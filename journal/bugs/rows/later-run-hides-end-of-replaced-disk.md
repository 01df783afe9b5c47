# A later run that stepped back hid the end of a replaced disk

**Found by:** the seeded simulation (dense seed 14300396).

**Symptom:** Two rows of a wiped disk lay between samples of the next disk that were three intervals apart, in no gap.

**Cause:** The unknown end of a run is void if it holds a sample. The next disk's clock had stepped back into it, after its first run had fixed that range's end.

**Fix:** An unusual distance between such samples is then an uncertain `lost` gap. Archiving it is part of the capability `rough-losses`.

**Test:** That seed, in `TestDenseRandomFaultsOfDevicesThatOnceFailed`.

**Cost:** For each replaced run, a read looks at all later ones.
