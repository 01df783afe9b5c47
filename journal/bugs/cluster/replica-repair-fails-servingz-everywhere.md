# The automatic repair took every twin out of the load balancer

**Found by:** an independent, model-made test of replication. The reproduction is `replica-repair-fails-servingz-everywhere`.

**Symptom:** While three survivors each copied a site, `/servingz` failed on all of them.

**Cause:** An empty incoming replica refused its site's requests, which the twin had forwarded until then.

**Fix:** A twin that has no voter of a site forwards what its replica cannot answer. Leaving the replica out of the directory was rejected,
because gateways could then not connect to it before it votes.

**Test:** `TestTargetOfAMoveForwardsReadsWhileItCopies`.

**Cost:** None.
