# With a replaced twin, `restore` loaded one site twice and another never

**Found by:** an independent, model-made test of storage. The reproduction is `storage-restore-misses-site-after-twin-replacement`.

**Symptom:** Three restores exited 0. One site was ready without history, and another had `data of different deployments`.

**Cause:** Each twin restores the sites whose first replica it is in its own revision. `apply` reordered the replicas, and the other twins
still had the former revision. A skipped site left no mark.

**Fix:** The replacement of a first replica becomes the first, so both revisions agree. `restore` records each site that it skips, so one
that is restored nowhere stays unavailable and says so.

Revisions that differ in other ways can still restore a site twice. Giving both copies one origin was rejected: each can have saved readings
with another twin before they meet.

**Tests:** `TestReplacementOfATwinKeepsTheOtherFirstReplicas` and `TestSiteThatNoTwinHasRestoredIsNotCreated`.

**Cost:** To give up a site of the backup, the operator has to remove it from the plan, or to empty all twins.
