# An expression rule with an on delay never fired on slow inputs

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** With a scan every 7 s the rule raised nothing, and `link` was raised at each scan.

**Reproduction:** `rule-expression-on-slow-inputs-never-raises`.

**Cause:** The rule's channel had the priority `high` of one input and the missing interval of another, so it was stale after 2 s,
sooner than either.

**Fix:** An input of a lower priority without an interval counts with the interval that keeps the channel fresh for that input's
lag limit.

**Rejected:** Doing the same for listed computed channels would weaken a priority that the user has chosen. They can be given an
interval.

**Test:** `TestRuleChannelIsStaleNoSoonerThanAllOfItsInputs`.

**Cost:** Such a device has a new channel list once it runs this release.
