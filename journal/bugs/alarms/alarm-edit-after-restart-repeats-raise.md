# A reading in transit reversed an edit

**Found by:** an independent test of the fix for edited rules.

**Symptom:** An edit cleared an alarm during an outage, and backfill raised the same excursion again. In the simulation
of edits, a raise by an edit also absorbed an excursion that was in transit.

**Cause:** The edit's decision had the position of the live value, before the readings in transit. A restart or the
deadband made those decide again under the former rule.

**Fix:** The edit's decision moves after each such decision that continues the earlier state. An edit's raise also moves
after excursions that a clear reading separates from it.

**What failed:** At first a raise moved even if an excursion in transit already followed it. Backfill's clear between
them then separated nothing (`TestBackfillSplitsAnExcursionInTransitFromOneThatAnEditHasRaised`).

**Test:** `TestRestartInTransitDoesNotReverseAnEdit`,
`TestBackfillSplitsAnExcursionInTransitFromOneThatAnEditHasCleared`,
`TestEditThatRaisesTheAlarmHidesNoExcursionInTransit`.

**Cost:** An alarm that an edit raises or clears keeps a timeline until its first reading after the edit.
