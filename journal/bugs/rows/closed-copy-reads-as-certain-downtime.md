# Rows that a rollback to a closed copy destroyed were in a certain `no_data` gap

**Found by:** the black-box audit on real processes, with simulated data (seeds 1 and 71).

**Symptom:** With `-seed 71 -devices 16 -profiles rollbacks,power,rollbacks,wipes`, 28,356 destroyed readings were in such gaps, and 221 in none.

**Cause:** A closed end mark was taken as proof that no row followed it. A copy of the directory has that mark too, and shore had not heard of the starts in between, or a restore had made it forget them.

**Fix:** A clean stop counts only within one boot of the host, and while a stamp file keeps its identity. See [the decision](../../decisions/closed-spool.md). That audit then had no violation.

**Tests:** `TestParentIsInterruptedAfterTheReturnOfAClosedCopy` and `TestRollbackToAClosedSpoolLeavesAnUncertainGap`. The simulation's checker no longer excuses such rows.

**Cost:** The downtime across a reboot, and across the upgrade from 0.5.0, is `uncertain`. A channel without an interval has a gap there even if it is short.
