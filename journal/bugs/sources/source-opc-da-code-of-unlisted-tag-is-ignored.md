# The OPC DA code of an unlisted tag was ignored

**Found by:** an independent test of the file readers.

**Symptom:** In a long table, a channel's `StatusCode` 0 was good, although another tag had 192 in that column.

**Cause:** Only the qualities of channels were parsed.

**Fix:** Each record's status codes count as evidence for their field, whatever their tag.

**Test:** `hidden_evidence.txt` in `internal/schema/record/testdata`.

**Cost:** None.
