# A map of numeric qualities was ignored

**Found by:** an independent test of the input formats.

**Symptom:** With `{"values": {"wind": 7}, "quality": {"wind": 0}}`, wind was saved as good.

**Cause:** Every number under an unknown key was assumed to be a measurement.

**Fix:** An integer under a channel's key, and any structure that `quality_field` names, is an unknown quality, which is
refused. The map is still not applied to each channel: with `good_quality`, all values of the record are `sensor_fault`.

**Test:** `TestScenarios/json_ambiguities.txt`.
