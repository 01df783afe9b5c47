# A map of qualities did not reach a `values` object

**Found by:** an independent test of the input formats.

**Symptom:** The document was refused, and with `good_quality` all its values were `sensor_fault`.

**Cause:** The keys of the map were looked up only among its siblings.

**Fix:** They are also looked up in the sibling objects. The map can be called `qualities`, which was ignored.

**Test:** `TestScenarios/quality_maps.txt`.
