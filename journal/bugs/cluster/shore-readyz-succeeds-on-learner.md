# `/readyz` succeeded before a rebuilt twin was a voter

An independent test of shore replaced each disk as soon as `/readyz` succeeded. The site lost its quorum.

**Cause.** `/readyz` and gRPC health only passed a barrier, which a learner can.

**Fix.** Both also require the replica's status to be ready, which includes the removal of its previous member ID.

**Options and limits.** Refusing barriers on a learner would have cost reads that are right.

**Test.** `TestReadinessWaitsUntilEveryReplicaIsAVoter`.

**Cost.** `/readyz` also fails while a replica lags by over 1 s.
