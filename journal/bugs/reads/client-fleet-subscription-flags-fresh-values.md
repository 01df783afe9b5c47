# On nine or more sites, a Go subscription flagged fresh slow values as stale

An independent, model-made test of the clients watched a channel with an interval of 10 s on ten healthy sites. It was stale for a second in
every three. Its reproduction is `client-fleet-subscription-flags-fresh-values`.

**Cause.** An idle site of a shared stream sends only its cursor, every 3 s, but the client took 2 s of silence for an outage.

**Fix.** Such a site gets those 3 s in addition, until the stream reports an outage. Each value still ages by its own limit.

**Test.** `TestIdleSiteOfASharedStreamIsStaleOnlyAfterItsCursorIsOverdue`.
