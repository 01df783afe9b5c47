# The month's recipe billed the time of faults

**Found by.** A model-made list of the promises.

**Symptom.** The manual's energy was the mean times the complete hours, which include sensor faults.

**Cause.** Completeness measures gaps, and no column has the time that a mean covers.

**Fix.** The recipes count no window with a bad sample or after one, and report the share that they cover. Changing
completeness would have broken its documented meaning. A ratio of the counts is wrong for channels that report on
change.

**Tests.** None in the repository. Both recipes were run with DuckDB and pandas on an export of simulated readings with
a fault, and agreed on 1,010 kWh from the 101 minutes that they cover.

**Cost.** Each fault leaves out up to 30 minutes more than it lasted.
