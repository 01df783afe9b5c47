# A chart's window omitted the readings before a change of type

**Found by:** an independent test of the dashboard.

**Symptom:** A saved peak of 5000 was in neither the band nor the export of a long trend. The window's maximum was 100.5.

**Cause:** History has a series per kind, and the page took each window from the last series that had readings in it.

**Fix:** The page merges the extremes, the completeness and the bad counts. It shows no mean for that window, because
the series do not state their weights. Means are left out as integers only if every series has integers.

**Test:** `test/series.test.js` of the dashboard.
