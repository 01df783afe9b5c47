# Damaged accepted rows were reported as lost refused ones too

**Found by:** the seeded simulation (seed 98000000 with clean stops).

**Symptom:** An uncertain `lost` gap lay between two refused samples that lacked nothing.

**Cause:** An extent of refused samples spanned accepted rows, and had only the count of its own.

**Fix:** It also lists its 8 longest ranges of other rows. Splitting the extent at each was rejected: a source that alternates would exhaust the 16 extents of a file. 0.5.0 ignores the field.

**Tests:** `TestDamagedAcceptedRowsAmongRefusedOnesLeaveNoOtherLostGap` and `TestRefusedLossIsUncertainIfAnAcceptedRowAmongItsRowsIsDamagedToo`.

**Cost:** About 50 bytes per such extent in each progress record. Beyond 8 ranges, the gap remains.
