# Filters dropped the matches of alternatives

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** `unacknowledged,acknowledged`, `late,chattering` and `critical,wtg0010` found too little, as did `Oil pressure
low` in the Journal, and a click on a rule named `high`.

**Cause:** The page put alternatives into different fields of one request, all of which must match.

**Fix:** It sends a request for each kind of alternative. Each excludes what the earlier ones select, so the counts add up. A
new field was rejected, because a twin of the former release would ignore it during an upgrade.

**Test:** `TestDashboardFindsEveryAlternativeOfAFilter`.

**Cost:** Up to eight requests for one list. Two severities without a comma now match nothing, as the manual says.
