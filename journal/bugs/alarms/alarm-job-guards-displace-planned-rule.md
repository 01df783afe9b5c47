# Jobs' guards displaced those of a planned rule

**Found by:** a review of the limit on guards.

**Symptom:** With 7 guards of jobs, a later planned rule got at most one, and could miss an excursion.

**Cause:** A plan cannot be refused, and a directive had room for only the 8 guards that commands may set.

**Fix:** Directives and frames carry 15, for which the codec's field had room. Beyond that, a straddling reading is
journaled as undetermined, in backfill too.

**Test:** `TestGuardsOfJobsLeaveRoomForAPlannedRule`.

**Cost:** none.
