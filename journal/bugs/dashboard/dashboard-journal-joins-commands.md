# The Journal joined different commands, and not the events of one cause

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** Two shelvings 7 s apart, or three rules, were one row without names. The end of a service was four rows, and a
cut in a flood 1,000.

**Cause:** `SummarizeAlarmEvents` joined the events of one token within 10 s, and never those without a token.

**Fix:** It joins those of one request, of one change of service, and of one cause of being undetermined. An entry names its
first ten alarms.

The first version could join an alarm's second `undetermined` to its first, so that `determined` stood last. No event now
joins an entry that is older than its alarm's previous event; `TestSummaryKeepsTheOrderOfOneAlarmsEvents` shows it.

**Test:** `TestDashboardJournalListsEachCommandWithItsSubject`, `TestSummaryHasOneEntryForAnOutageAndForTheEndOfAService`.

**Cost:** A command on over 1,000 alarms of a site has a row for each request. One field in the API.
