# A planned rule got no guards

**Found by:** an independent test of alarms and access control.

**Symptom:** Five planned rules with deadbands on one channel were accepted. The last was raised by 1 to 3 of 8
excursions, and `alarm rule set` failed for every channel.

**Cause:** The state machine cannot refuse a plan, and `apply` did not count guards. The API's check counted them on all
streams.

**Fix:** `apply` runs the state machine's count on the planned devices. The API counts only on streams with a changed
rule. If jobs' guards later leave a planned rule no room, its guards are `pending`, and a reading that straddles its
threshold makes it undetermined.

**Other options:** Applying the API's limits on the numbers of rules and alarms too refused a plan of 4,000 rules that
works. Those limits only bound CPU time, so a plan keeps its limit of 1 MiB.

**Test:** `TestApplyRefusesRulesBeyondTheLimitOfGuards`, `TestExcessGuardsOfOneStreamDoNotBlockARuleOnAnother`.

**Cost:** such a plan must lose rules or deadbands.
