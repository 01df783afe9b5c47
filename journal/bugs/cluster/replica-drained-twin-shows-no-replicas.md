# A draining twin showed 0 replicas while it held the only copies

**Found by:** an independent, model-made test of replication. The reproduction is `replica-drained-twin-shows-no-replicas`.

**Symptom:** The operator deleted three draining twins, as `status` allowed. The new ones created the site anew, without history.

**Cause:** The count was of the placed replicas. Creation asked only the twins of the plan.

**Fix:** A twin also counts the sites for which it votes or has data. The target of a move stores that the site exists, and a running twin
outside the plan holds creation back too. `apply` cannot see the members, so it names the risk when two draining twins are deleted at once.

**Tests:** `TestDrainingTwinCountsTheReplicasThatItStillHolds`, `TestTargetsOfAMoveDoNotCreateTheSiteOnceItsSourcesAreDeleted` and
`TestDeletionOfTwoDrainingTwinsNeedsConsent`.

**Cost:** A drained twin shows 0 replicas about 10 s after its last move, when it has deleted them.
