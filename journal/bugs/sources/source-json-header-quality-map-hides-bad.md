# A good code in a header's map hid the record's bad quality

**Found by:** an independent test of [an unreleased fix](source-json-header-status-or-object-is-ignored.md), which
caused it.

**Symptom:** `{"meta": {"quality": {"wind": 192}}, "quality": "Bad"}` gave a good value.

**Cause:** Only good texts were kept from outranking the record's quality.

**Fix:** Nothing in a header's structure that can be good is applied.

**Test:** `header_qualities.txt` in `internal/schema/record/testdata`.

**Cost:** None.
