# A chart drew only the last reading of a timestamp

**Found by:** an independent test of the dashboard.

**Symptom:** With ten readings per timestamp, a saved spike was not drawn, and an export had 591 of 600 samples.

**Cause:** `uPlot.join` keeps one value per time, and the range was cut at the last point of its first timestamp.

**Fix:** Tables are joined by row number. A range keeps all points at its limits.

**Test:** `test/series.test.js` of the dashboard.
