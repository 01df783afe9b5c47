# `wide-csv` took quadratic time

**Found by.** An independent test of reads.

**Symptom.** An export of 200,000 rows with one timestamp did not end within minutes.

**Cause.** Each cell searched all rows of its timestamp for a free one.

**Fix.** Each column counts its rows.

**Tests.** `TestWideCSVTakesLinearTimeInTheReadingsOfOneTime`.
