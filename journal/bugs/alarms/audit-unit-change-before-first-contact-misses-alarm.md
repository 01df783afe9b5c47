# An excursion in a unit that only backfill had was missed

**Found by:** an audit of recorded replies.

**Symptom:** History had 6000.5 kW, and `power > 5000 kW` was never raised.

**Cause:** A former channel got no alarm if the present list had its name, whatever the unit.

**Fix:** It gets a retired alarm unless the rule can compare the two. That replaces the present one until it ends.

**Test:** `TestUnitThatOnlyBackfillHasRaisesLateAlarm`.

**Cost:** none.
