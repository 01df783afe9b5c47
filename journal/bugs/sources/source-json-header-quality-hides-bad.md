# A good JSON header hid a bad quality

**Found by:** an independent test of [the fix for header qualities](source-json-header-quality-is-ignored.md), which had caused it.

**Symptom:** A record with `meta.quality` Good and `qualityCode` Bad was saved as good.

**Cause:** Every header quality was moved to the record, where it outranked the other.

**Fix:** A good word or a valid flag stays in the header. A numeric code is still moved, since only the input's other codes give its meaning.

**Test:** `header_qualities.txt` of the record tests.
