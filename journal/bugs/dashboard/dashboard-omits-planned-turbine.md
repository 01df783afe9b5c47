# The farm view omitted a turbine that had never connected

**Found by:** an independent test of the dashboard.

**Symptom:** A planned turbine had no tile, so every tile was fresh, and backfill read "Complete".

**Cause:** `GetOverview` listed only registered devices.

**Fix:** It lists planned ones too, without streams and not fresh. The backfill card counts them as unknown.

**Test:** `TestOverviewListsAnUnregisteredPlannedDeviceAsStale`.
