# A bad status or structured quality in a JSON header was ignored

**Found by:** an independent test of the file readers.

**Symptom:** `{"meta": {"status": "Bad"}, "wind": 999.5}` gave a good value. So did a `StatusCode`, and a `quality` that is
an object, a list or a map.

**Cause:** Only a header's scalar qualities and flags were applied to its record.

**Fix:** The same functions as for the record's own members now reduce or distribute them. A structure that they do not
know, such as a radio's `{"rssi": -70}`, is still ignored, and named by `probe`.

**Test:** `header_qualities.txt` in `internal/schema/record/testdata`.

**Cost:** An unknown code in such a structure needs `good_quality` or `quality_field: none`, like a scalar one.
