# `restore --replace-site` left a lost catalog stuck

**Found by:** an independent, model-made test of upgrades, with simulated data.

**Symptom.** The three replicas of the first site lost their disks seconds after it had left a fourth twin. The documented `--replace-site` brought the
site back, but `/readyz` and every rollout kept failing.

**Cause.** The fourth twin's former copy rightly keeps a new catalog from being created, and has no quorum. The command restored only the site.

**Fix.** With the first site, it also restores the backup's catalog, if this twin knows of a catalog and has no copy. An intact copy is never rolled back.

**Cost.** The catalog's journal lacks the rollouts since the backup, as after any restore. The newest revision that a twin has still applies.

**Test.** `TestReplaceSiteRestoresALostCatalogOfWhichAFormerReplicaIsLeft`, `TestReplaceSiteKeepsAnIntactCatalog`.
