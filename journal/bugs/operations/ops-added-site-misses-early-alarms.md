# An added site's first rules missed its earlier readings

**Found by:** an independent test of the operator's tools.

**Symptom:** History had an excursion, and the journal no raise.

**Cause:** A twin that had not reloaded proposed an empty plan for the site, and accepted its data.

**Fix:** A twin proposes no plan for a site that its files lack, and takes no data of such a new site before a plan is
in force.

**Test:** `TestOutdatedConfigurationReplacesNoNewerPlan`.

**Cost:** An added site starts only once one of its own replicas has reloaded.
