# The truncated last number of a killed logger was saved

Superseded by [JSON has a declared mapping](../../decisions/json-mapping.md).

**Found by:** an independent test of the input formats.

**Symptom:** `1500` became a good 150, which stayed the live value.

**Cause:** A last line without an ending was read like any other, because complete files can end so.

**Fix:** It is skipped if the input ends at a multiple of 4,096 bytes, or more than 1 s after its last byte. A writer
that truncates at another size and ends at once equals a complete file.

**Test:** `TestLastLineOfAKilledWriterIsSkipped`.

**Cost:** one in 4,096 files without a last line ending has its last row skipped, with an error.
