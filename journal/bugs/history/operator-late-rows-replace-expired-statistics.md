# Late rows replaced the statistics of expired readings

**Found by.** An independent, model-made test of the operator's tools. The reproduction is
`operator-late-rows-replace-expired-statistics`.

**Symptom.** 100 late rows of 5 kW with the times of 100 expired ones of 3,000 kW replaced their window.

**Cause.** An equal count was taken as proof that the sealed samples were still retained. Reads of a part of the window
made the same mistake.

**Fix.** The retained samples must reproduce each sealed summary: its counts and times, and its extremes, ends and mean
within the bounds. Only spans that preceded the file take part, so that new rows can still join retained ones. Counting
only those spans would not do: after one rewrite, the wrong rows precede the file too. Each new file is also checked to
cover the times of its predecessor.

**Tests.** `TestLateRowsNeverReplaceTheStatisticsOfExpiredOnes`, `TestLateRowsJoinRetainedOnesBetweenWhichTheyLie`.

**Cost.** A rebuild of an expired window decodes its earlier late rows twice.
