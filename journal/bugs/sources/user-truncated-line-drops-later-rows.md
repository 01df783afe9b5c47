# A truncated line absorbed all later rows

**Found by.** An independent test with users' files.

**Symptom.** After a line that ended inside quotation marks, or after `[`, 1 of 31 rows was saved. Nothing was logged
until the pipe closed.

**Cause.** Every later line was appended to the open row or document, and never parsed again.

**Fix.** The stream keeps the lines of an open record with their arrival times. A table's first line is skipped, and the
others are read as rows, once there is evidence of truncation: a quotation mark that cannot close the cell, the size
limit, the end of the input, or 5 s of idleness. A JSON document is skipped when a line, indented no further than its
first, opens a value where the syntax allows none.

I rejected ending the open record at any line that is a whole record by itself. That has no delay, but it misreads valid
files: a row pasted into a note, or an unindented array element, which would lose its document's time. For the same
reason the elements of a truncated document are never read.

Two limits remain, each with an error. An indented document that follows one cut off exactly after `[` or `:` is skipped
with it. Documents with trailing commas after a line cut off at `[` are a valid array, and are held until the input
ends.

**Test.** `record/testdata/truncated.txt` and `TestTruncatedLineDoesNotBlockAnOpenPipe`. Both failed before the fix. The
reproduction saves 31 of 31 rows for CSV and for JSON.

**Cost.** Rows without a quotation mark that follow a truncated one are up to 5 s late on a pipe, with their right
times.
