# The limit of the list cut an active critical alarm

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** Once acknowledged, it was missing under 600 low ones, also in the order by severity.

**Cause:** The twin cuts by urgency, and the page sorted afterwards.

**Fix:** If the list is cut, the page also asks for the active critical alarms or, in the order by severity, for each severity in
turn.

**Test:** `TestDashboardListsASevereAlarmThatTheLimitWouldCut`.

**Cost:** One to four more requests per poll while a list is cut. Other columns still sort only the listed alarms.
