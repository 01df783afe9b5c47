# An old twin without replicas moved cluster time

**Found by:** a review of the fix for restored time.

**Symptom:** After a restore had set the time back, starting such a twin moved it ahead again.

**Cause:** It had no origin by which peers could refuse its stored time.

**Fix:** A node without data ignores its stored time, as if its disk were empty.

**Test:** `TestOldNodeWithoutReplicasDoesNotMoveClusterTime`.

**Options and cost:** A twin that shares another site, or that ran through the restore, still brings its time.
