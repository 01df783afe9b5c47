# A removed site's history was lost by replacing disks

An independent test of shore removed a site, replaced the three disks in turn and added the site again. It had 0 of 100
saved readings.

**Cause.** The site left the topology, so nothing rebuilt or moved its replicas. Its state machine kept running, so
retention also deleted its history.

**Fix.** `apply` keeps it in the topology's `removed_sites`, which twins place and replicate like planned ones. Its
entries are marked as suspended and skip the state machine, so nothing expires. `/readyz` and `status` report a copy
that is not ready.

**Options and limits.** Deriving the placement from peers' reports cannot follow a drain, which only the plan knows.
Making no entries at all would stop readiness, and with it the promotion of learners.

**Test.** `TestRemovedSiteIsSuspendedRepairedAndMoved` and `TestRemovedSiteStaysPlacedOnThreeTwins`.

**Cost.** The stored topology has version 2, and `state.yaml` the optional `removed_sites`. A removed site keeps its
disk space and memory, and no command deletes it. One that an earlier release removed is repaired only after it has been
added and removed again.
