# Late rows missed the statistics if their span was open at the sealing

**Found by.** An independent, model-made test of the fixes to history. The reproduction is
`storage-interleaved-late-rows-miss-statistics`. The fix of `operator-late-rows-replace-expired-statistics` caused it.

**Symptom.** A running device imported 600 readings beyond `retention`, and after a round of sealing 600 between those.
The window had 601.

**Cause.** Retained samples may replace a sealed summary only if those that the file had reproduce it. That comparison
took whole spans, including the rows that an open span got afterwards, so the sealed samples counted as expired.

**Fix.** A file's entry in the manifest ends with the row count of each span with late rows that was still open. The
comparison decodes only that far. 0.5.0 ignores the field, and its own files are compared as before.

**Rejected.** Searching for the prefix that reproduces the summary needs no field, but it decodes a span once per window,
and cannot order two spans that grow together.

**Test.** `TestLateRowsJoinRetainedOnesWhileTheirSpanStaysOpen`.

**Cost.** One byte per file of rollups, and about 8 per such span.
