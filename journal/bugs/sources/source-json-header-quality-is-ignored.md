# A bad quality in a JSON header was ignored

**Found by:** an independent test of the input formats.

**Symptom:** A record took its time from `meta`, but was good in spite of `meta.quality`, which `probe` did not name.

**Cause:** A quality applied only to its own object's members, and always counted as used.

**Fix:** The quality and flags of a header apply to the object that holds it. Any other quality without a value is named
as ignored. `wind_valid`, and a bad entry in a map `status`, count too.

**Test:** `TestScenarios/header_qualities.txt`.

**Cost:** an unknown code in `meta.quality` asks for `good_quality`, as it does beside the values.
