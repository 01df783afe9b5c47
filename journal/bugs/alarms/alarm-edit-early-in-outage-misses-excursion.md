# An edit early in an outage hid an earlier excursion

**Found by:** an independent test of the fix for edited rules.

**Symptom:** An edit cleared the alarm by its last live value, and backfill did not raise an excursion between the two.

**Cause:** The edited rule then covered all readings after that value, so that those in transit could not reverse the
state.

**Fix:** They continue the former rule's run, which is decided already and so changes nothing. Only if the live value
starts a delay under the edited rule does that rule still cover them.

**Test:** `TestEditThatClearsTheAlarmHidesNoEarlierExcursion`. `TestReadingsInTransitDoNotReverseAnEdit` covers the
former purpose.

**Cost:** none.
