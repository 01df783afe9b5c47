# Re-adding a site deleted its alarms

**Found by:** an independent test of the operator's tools.

**Symptom:** The journal had `rule_removed` and then `rule_set`, and spooled excursions were missed.

**Cause:** Twins proposed an empty plan for the removed site, which was committed at its return.

**Fix:** A twin proposes no plan for a site that its files do not plan.

**Test:** `TestOutdatedConfigurationReplacesNoNewerPlan`.

**Cost:** none.
