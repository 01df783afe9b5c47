# `condition --watch` kept showing `false` while its results were late

**Found by:** an independent test of the clients.

**Symptom:** While both followers took 1.1 s per sync, a value was stale, and the command's last line was `false`. After an
outage of the site, nothing said that the results held again.

**Cause:** The Go client reports the lag in `ConditionUpdate.Delay`. The example job read it, and the CLI did not.

**Fix:** While a site is unavailable or over 1 s late, the command follows each result with `undetermined (stale)`. Afterwards
it prints the result again, without a sample, since none caused that line.

**Test:** `TestLateConditionResultsArePrintedAsUndetermined`.
