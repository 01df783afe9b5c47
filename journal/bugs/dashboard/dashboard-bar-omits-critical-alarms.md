# The bar omitted silenced and returned critical alarms

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** It read "No critical alarm is active" beside a shelved active one, and while the tone sounded for a returned one. The
Journal's count "Active" differed from its list.

**Cause:** The overview counted and named only alarms that are active and not silenced.

**Fix:** It also counts those two kinds, and names up to three critical alarms of any kind. The bar, the title, Fleet and the
Journal use that.

The first version named no alarm while a twin of a4617861 answered, which sends no `criticalAlarms`. The bar then takes
`worstAlarms`; `fleet_totals.test.js` shows it.

**Test:** `TestDashboardCountsASilencedCriticalAlarm`, `TestDashboardNamesACriticalAlarmThatHasReturnedUnacknowledged`.

**Cost:** Four fields in the API.
