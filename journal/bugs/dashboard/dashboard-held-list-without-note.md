# A list under the pointer was out of date without a note

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** The Farm table kept a wrong order under its arrow, 100 tiles stood under "0 of 100", and the Journal put a new
critical alarm below older rows.

**Cause:** Lists keep their rows in position under the pointer, and only the announcements said so.

**Fix:** Every such list shows a note while it differs from the live one, and dims its arrow. The table sorts again when its
first values arrive.

**Test:** `TestDashboardSaysThatTurbinesAreHeldUnderThePointer`, `TestDashboardSaysThatTheJournalIsHeldUnderThePointer`.

**Cost:** None.
