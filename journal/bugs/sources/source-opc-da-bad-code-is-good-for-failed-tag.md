# `StatusCode` 0 was good in a column of OPC DA codes

**Found by:** an independent test of the input formats.

**Symptom:** A tag that had failed before the input began had good values.

**Cause:** The convention was kept for each channel, also within one column.

**Fix:** 0 is bad in a field that has shown a code of OPC DA. If only another field has, a channel's first 0 asks for
`good_quality`. A 0 before the input's first such code cannot be told from OPC UA's: it is good, and stays so in a field
of its own until that shows such a code.

**Test:** `TestScenarios/status_codes.txt`.
