# After two moves, one rolled-back disk lost saved readings

**Found by:** an independent, model-made test of replication. The reproduction is `replica-old-disk-trusts-former-voters`.

**Symptom:** A twin started from an image that preceded two moves, and elected a replica that lagged. 80 saved readings were lost, and the
as-of time moved back by 8 s.

**Cause:** A restarted replica asked the voters of its old membership. They had deleted their replicas, and their empty reports counted as
answers. The same held for voters that had left the topology, and for the only voter after a restore, which took any node's answer.

**Fix:** A voter is a witness only under its member ID. If one is not, every twin must answer. [The decision](../../decisions/restart-witnesses.md)
has the options.

**Tests:** `moved_rollback_test.go` and `membership.pml`. The random test finds the planted bug in 21 of 40 seeds. It found nothing while the
lagging replica was paused, since that one then read the missing entries from its socket; it is cut off now.

**Cost:** If a voter is empty or removed, and no exclusion is in force, a restart also waits for the twins without that site.
