# An export stated an uncertain gap's reason as certain

**Found by:** an independent test of the clients.

**Symptom:** After a power loss, the API gave `no_data` and `uncertain`, and `twinsync history` only `gap_no_data`.

**Cause:** The flag was added to the API and the dashboard, but not to the four export formats.

**Fix:** The column `gap_uncertain`. A suffix of `quality` was rejected: a program that looks for `gap_lost` would miss it.

**Test:** `TestEveryFormatMarksAnUncertainGap`.
