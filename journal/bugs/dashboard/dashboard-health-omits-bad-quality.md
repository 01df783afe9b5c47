# Health was green while a turbine sent NaN

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** It read "No turbine is stale or degraded".

**Cause:** Its conditions omitted that state of a tile.

**Fix:** It counts the turbines with bad quality.

**Test:** `TestDashboardHealthNamesBadQuality`.

**Cost:** None.
