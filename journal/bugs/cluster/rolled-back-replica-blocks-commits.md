# A site committed nothing after a rollback and a further failure

**Found by.** The developers' own tests, in the [work that CI refused](../../refused-work.md).

**Symptom.** One twin restarted on an old disk, and another failed just after it had answered. The leader stayed in
office, and committed nothing.

**Cause.** The rolled-back replica rejected entries that it had acknowledged. Raft repeated the same probe, and counted
each rejection as contact with a quorum, so the term never ended.

**Fix.** The leader drops a rejection at or below the follower's acknowledged index. It then loses its quorum, and the
next term starts without that index.

**Test.** `TestRolledBackReplicaServesIfAVoterFailsAfterItsAnswer` failed before the fix. There is no reproduction on
real processes.

**Cost.** One election in that case.
