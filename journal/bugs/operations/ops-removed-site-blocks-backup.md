# A removed site made every backup fail

An independent test of the operator's tools removed a site and later replaced two disks. Each backup on the third twin
then failed.

**Cause.** The removed site had lost its quorum, and a backup needed a barrier of every replica on the node.

**Fix.** [Removed sites are repaired](../cluster/shore-removed-site-is-not-repaired.md). A replica that is not ready fails a
backup only if it is of a planned site and placed on that node. `restore` also restores removed sites.

**Options and limits.** Leaving out all removed sites would lose them with the next restore.

**Test.** `TestBackupLeavesOutAnUnplannedSiteWithoutAQuorum`.

**Cost.** None.
