# Readings that met an edited, critical rule in an outage never paged

**Found by:** an independent, model-made test of the alarm fixes against a4617861, on real processes with simulated data.

**Symptom:** An active `low` alarm was edited to `critical` in an outage. 15 s at 130 degC followed, and ended before the link
returned. Nothing paged as critical.

**Reproduction:** `rule-outage-hides-raised-severity`.

**Cause:** Only a fresh live value gave an active alarm the severity of an edit. Backfill merged into the earlier excursion.

**Fix:** A decision records the severity that was reported of its excursion, and any late part that is more severe gets a raise.
This replaces the special case for a more severe start. An edit of only the severity starts no run, so the first reading after it
gets a decision.

A live reading that is not the last of its frame gave no severity either, or a late raise. Its decision now takes the severity of the edit
(`TestActiveAlarmTakesTheSeverityOfAnEditWithinAFrame`).

**Rejected:** Taking the higher severity at the edit, as a4617861 does, pages as critical for readings that the edited rule never
raises.

**Test:** `TestExcursionThatMeetsAMoreSevereEditInAnOutageIsRaisedAgain`.

**Cost:** Such an excursion has two raises, and the page waits for backfill. One more byte per decision in state version 7.
