# Small misleading points of the dashboard

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** A site that had never connected outranked one with an alarm, a filter without matches was green, and "Bad
quality" found no channel. A ninth column removed the first. "Later" did not return to "Now", and links on rule changes and
built-in alarms opened an unrelated chart. "until 08:55" stood at 08:55:44. Two headings were vague, accounts were called
tokens, and a hung identity provider gave a Go error.

**Cause:** Each was a case that its view did not distinguish.

**Fix:** Each has its own text, rank or target. The end of a silencing is rounded up.

**Test:** `TestDashboardRanksASiteThatHasNeverConnectedBelowAnAlarm`, `TestDashboardOffersNoNinthColumn`,
`TestDashboardJournalListsEachCommandWithItsSubject`, `TestSignInErrorExplainsATimeoutOfTheProvider`.

**Cost:** One field in the API.
