# A rule's edit applied to earlier readings

**Found by:** an independent test of alarms.

**Symptom:** After an edit during a link cut, one excursion was missed, and another was raised 13 s before its condition
existed.

**Cause:** An edit replaced the rule for the rows that still waited for backfill.

**Fix:** Each alarm keeps the former revisions of its rule, and their guards, until their readings have arrived. The
timestamp selects the revision. A position ends it too, so that a clock that is behind cannot keep it in force. Beyond
32 revisions, an earlier reading that meets the present condition is journaled as undetermined.

**Other options:** Rejected without being built: revisions per rule cannot record that a live value from before the edit
has already changed the state, so readings in transit would reverse it. Checkpoints come only once per spool file, too
seldom to end a revision.

**Test:** `TestBackfillIsEvaluatedByTheRuleOfItsTime`, `TestOutageChangesNoRaiseUnderRandomEdits`,
`TestReadingBeforeMoreEditsThanAreKeptIsUndetermined`.

**Cost:** An edit sends each device further directives, at most one per lane, which end the former guards. The state has
new fields.
