# A later run that stepped back hid the end of a replaced disk

**Found by:** the seeded simulation (dense seeds 14300396 and 14400152).

**Symptom:** Two rows of a wiped disk lay between samples of the next disk that were three intervals apart, in no gap. In the other seed, rows of a rolled-back disk lay in a certain `no_data` gap of the next.

**Cause:** The unknown end of a run is void if it holds a sample. The next disk's clock had stepped back into it, after its first run had fixed that range's end.

**Fix:** An unusual distance between such samples is then an uncertain `lost` gap, and all gaps until the next disk's registration are uncertain. Archiving it is part of the capability `rough-losses`.

**Test:** Those seeds, in `TestDenseRandomFaultsOfDevicesThatOnceFailed`.

**Cost:** For each replaced run, a read looks at all later ones. If a disk is replaced in an outage, the true gaps of the rest of that outage are uncertain.
