# After `recover`, a twin's older files removed newer rules

**Found by:** an independent test of the operator's tools.

**Symptom:** Unacknowledged alarms were dropped, and an excursion was never raised.

**Cause:** After a rollback any generation is accepted, and every twin proposed its own.

**Fix:** A twin that has adopted a newer topology than its files then proposes neither rules nor removed devices.

**Other options:** Keeping the generation through a rollback would make a new deployment ignore its own plan after a
restore.

**Test:** `TestOutdatedConfigurationReplacesNoNewerPlan`.

**Cost:** none.
