# A channel that changed with its rule lost its alarms

**Found by:** an independent test of the core.

**Symptom:** One `apply` changed a channel and its rule from kW to MW. An unacknowledged alarm left the list, and an
excursion in a spool was never raised.

**Cause:** Only the rule's present revision decided whether the alarm stayed, and samples were taken to have the present
unit.

**Fix:** The alarm continues on the new channel, and each sample is compared in the unit of its own channel list.
Backfill that the rule of its time cannot compare is journaled as undetermined. A renamed channel is a narrowed rule.

**Test:** `TestChannelThatChangesWithItsRuleKeepsItsAlarms`, `TestBackfillInAnotherUnitThanItsRuleIsUndetermined`.

**Cost:** none.
