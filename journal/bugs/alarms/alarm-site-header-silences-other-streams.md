# A site header applied other sites' alarm patterns

**Found by:** an independent test of alarms and access control.

**Symptom:** `UpdateAlarms` for `north/t1/x` and `south/t2/x`, with `Twinsync-Site: north`, also suppressed
`north/t2/x`. `SetAlarmRules` gave `north` a rule for `south`.

**Cause:** Routing dropped the other sites' patterns, but the command was built from the whole request, and a site's
alarm engine ignores a pattern's site segment. Guards and leases were right, because they resolve the routed patterns.

**Fix:** The node that proposes an alarm command first deletes the patterns and rules whose site segment does not match.

**Other options:** Refusing such a request would contradict the header, which restricts every other method to one site.

**Test:** `TestSiteHeaderLeavesOutTheAlarmPatternsAndRulesOfOtherSites`.

**Cost:** none. A rule that was stored at the wrong site stays there until `alarm rule remove`.
