# One entry in a header's list made all readings bad

**Found by:** an independent test of [an unreleased fix](source-json-header-status-or-object-is-ignored.md), which
caused it.

**Symptom:** A list in `meta` with one quality per tag or sample made good readings `sensor_fault`.

**Cause:** Every list was reduced to one verdict.

**Fix:** That is undone for a list of several entries.

**Test:** `header_qualities.txt` in `internal/schema/record/testdata`.

**Cost:** Such a list is ignored, as in eb118ea, so its bad readings are saved as good.
