# The skipped first rows of a run read as `no_data`

**Found by.** The black-box audit, with a source that replays a backlog, and dense seed 41.

**Symptom.** Intact rows read as `no_data` for seconds, and rows that a wipe then destroyed did so for good.

**Cause.** A run's first live frame can overtake the statement of the rows that it skips. Shore then began those rows a minute before
the frame or at the registration, and in a lane without frames at the run's oldest known sample. None of these limits a timestamp.

**Fix.** Until a statement or a saved frame covers a run's first row, its rows begin after the previous run's last timestamp. The
first fix changed only the pending times, and missed the lost ones.

**Tests.** `TestSkippedFirstRowsWithoutAStatementFollowThePreviousRun`.

**Cost and limits.** The downtime before such a run is part of its gap. [Timestamps that step back](../../open/rows.md) stay uncovered
until the statement arrives.
