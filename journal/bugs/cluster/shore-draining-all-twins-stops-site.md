# Clients and gateways lost a site whose three replicas moved

An independent test of shore drained three twins at once. Unary calls failed, and values stayed stale after a link
outage until the copy ended.

**Cause.** Placements named only the planned replicas, which were still learners without data.

**Fix.** Placements for clients, gateways and forwarding also name the site's other voters, from the newest membership
that any peer reports.

**Options and limits.** Forwarding from learners would have helped clients but not gateways.

**Test.** `TestDrainedVotersAreListedUntilTheyAreReplaced`.

**Cost.** `ListSites` can list up to six URLs during a move.
