# A new rule raised an excursion from before its creation

**Found by:** an independent test of the core.

**Symptom:** A rule that was created early in an outage raised a late alarm for an excursion that had already ended. In
the simulation, stale live frames in transit did the same.

**Cause:** The rule's time of creation excluded only the backfill before the alarm's first reading. The fresh live value
counted as such a reading, and gave all later ones the present revision.

**Fix:** A new alarm of a stream that has been live starts with a revision without a rule, which ends like any other.
The live value belongs to the revision of its timestamp.

**Other options:** Adding that revision only for a fresh value left the stale live frames wrong.

**Test:** `TestNewRuleRaisesNoEarlierExcursion`.

**Cost:** Like an edit, a new rule reaches a stream whose clock is behind only when its timestamps pass the creation, or
after a minute plus the stale limit.
